# The manual contradicts itself or the brief in 20 places

**Found by** a model's independent list of the promises.

| Disagreement | Resolution |
|---|---|
| Idempotent Kafka producers saved records twice; a conflicting key was acknowledged; Python did not retry releases | Bugs in the system, which have their own files |
| A group waits beside a running majority, with three replicas or five; timestamps lag beside a dead node | Known issues; their files say why no safe fix exists |
| A virtual machine that is restored with its memory can lose an input | No fix is possible without a generation counter: the process is identical to one that was frozen, so it votes with a log that lacks what it acknowledged later |
| An output stays readable for up to 1/512 of the horizon | A known issue. An exact bound needs each output's commit time, which released data lacks. Erring early instead would make consumers skip outputs |
| Deployments from 0.2 order timers differently and have no migration check; a failed migration keeps the old module | Stored histories must replay as they ran. The pages now name these cases |
| A replica with a corrupt segment keeps voting | Safe, because its log is intact and reads of the file fail. The fault model now separates the cases |
| A scoped token sees its workloads' nodes and Kafka's brokers; a join file registers a removed agent again; agents dial log nodes; a gateway's clock expires tokens | Intended, and now described |
| Who may list rejections and deployments, what `admin-log` has, which commands of an old client fail, which bucket rules are safe, and what ends the pause of `--resume` | The pages were imprecise, and now agree |

The last four rows were checked against the code and the existing tests, without new tests.

**Test:** `expires_each_output_at_the_horizon`, which is expected to fail.
