# A gateway's certificate named another host or node

**Found by** a model's independent test of the operator's tools, and a model's reading of the code, on release 0.3.0.

**How it showed.** After a gateway had moved as documented, HTTPS clients refused it, also after `certificates renew`. A
running gateway also served another node's `identity.pem` that was copied to it by mistake.

**Cause.** The certificate's host came from the administrator's old copy of `node.toml`. The HTTPS reload checked no
name.

**Fix.** `certificates renew` and `rotate-ca` add the host that the gateway has registered, and warn if no log node
answers. They ignore a host under `.tailfold`, with which a gateway could obtain another node's name. The reload refuses
an `identity.pem` of another node or cluster.

**Rejected.** Refusing to start without the advertised host: the gateway must start to register it, and its clients can
use a load balancer's name.

**Tests.** `a_renewed_certificate_names_the_registered_host_of_a_moved_gateway` and
`ignores_the_identity_of_another_node` in `crates/cli/tests/cluster/interface/https.rs`.
