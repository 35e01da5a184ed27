# Requests that the cluster cannot interpret

## Problem

Ten known issues lost, repeated or exposed a record in plain use or with one fault. Most had a heuristic that guessed what a caller
meant, and each fix of a guess had left a remainder. For each, the question was whether the caller can be made to say it instead.

| Case | The guess | Now |
|---|---|---|
| A cursor file behind a pipe | An empty pipe means processed lines | Refused. A file's sync or a command's exit status confirms |
| Wrapped base64 | Patterns of line widths in the first buffer | Each ambiguous line is refused. `base64-lines` declares records |
| A repeated import | Unused keys, and a search of all workloads | The shard stores the count and the hash of the records |
| `status` after a restore | No report means nothing to copy | An unknown amount is an upper bound or null |
| Outputs past the horizon | Thinned marks | The leader reads the stored times |
| Inputs in the WAL past the horizon | One hour is short enough | The period follows the horizon |
| A late input in a restore's pause | Every append is a resend | One without an idempotency key is refused |
| Overlapping kafkajs sends | | A producer sees its leader under id 0 at every gateway |
| The skip of a faulted timer | Its index names it | The skip stores the timer's id |
| Kafka offset commits, HTTP commands | | Limits; see below |

## The source of a restore

`inherited_bytes` was 0 until a leader had written or read a checkpoint of the new backup, and the stubs of archived segments are copied in seconds.
A leader now starts from the size of its store, and reports 0 only once a batch names a checkpoint without inherited objects. Null was rejected
for that field, because scripts compare it with a number. After each election in a restored cluster, `status` asks for the source until the leader
has read its backup.

## Cursor files

Waiting for the pipe to drain proved only that the reader had the bytes. `| jq` also loses its buffer when it is killed, so the ambiguous use
was every pipe, and it is refused. A command for each batch costs a process, and batches grow to 4 MiB when it is slow.

The exit status alone did not suffice: a model's independent test found that `-- head -1` skipped the rest of any batch that fitted into the pipe.
The last line is therefore written only to an empty pipe, and must be read. A seekable file's offset would also catch `head`, but a command
that opens `/dev/stdin` again leaves it at 0, and would be refused after it had processed the batch.

An interrupted write left a partial line. At first a resumed run cut off any unterminated last line, which also deleted another program's text,
and a running subscriber of the same file appended to it. Terminating it instead would turn `5000` into `50`. So the range of a write in progress is in an
extended attribute of the file, and each batch checks that under a lock. The cursor file could not hold it for the other subscribers. A command's pipe grows to 1 MiB and gets whole lines that fit, which no signal divides.

## Base64

An unpadded line can continue at any width. Refusing only the widths of common encoders, 60 to 80, still split the output of `base64 -w 40`.
So `--format base64` refuses every unpadded line but the last. That is a third of all records, whose producers need `base64-lines`. The rule looks at one line, so it needs no buffer
and never saves a fragment. A live pipe's ambiguous line waits for the next one, which then fails.

Changing `--format base64` to mean one wrapped value was rejected: it would silently join the records of existing scripts.

## Imports

An import is named by its prefix and by the command's workload or the token's key prefix. Its record is the count and a chained hash of all
lines that any run may have sent. A run extends it conditionally before it sends a new line: once for a file, and once for each batch of a pipe.
Key lookups still decide which lines are saved.

| Option | Verdict |
|---|---|
| Store the number of saved lines too, and continue after the keys expire | An override can rewind a data shard and not the import's. A resend would then skip lost lines |
| Extend a file's import batch by batch, so that its unsent lines can be edited | Concurrent runs of one file would spool each other's lead. Small files gain nothing |
| Evict the oldest import at the limit | That was the bug. A Bloom filter of evicted ones only moves it |
| A new request and table | Command lines are upgraded first, so version 4 needed a second path. The existing request got a condition instead |

While version 4 is active, the update is unconditional and has no count, and the table keeps 1,024 imports. A changed pipe is then refused only at its end.
The table is in every checkpoint, at about 1 MB for 32,768 imports. Rows of the store would lift that limit.
Imports without a workload were all in the shard of the empty key, so one every 5 minutes was refused after 114 days. Their id now selects the shard.

Release 0.4 stored no hash for a pipe, so a changed workload key was saved twice. Refusing used keys without a stored hash would be three lines. But it
would stop every growing input that 0.4 began, and the resend after an override that lost the import's record. So that case alone still searches all
workloads for a record that the input lacks.

Deleted: the probes for the numbering of release 0.1.0, and the second lookup of a first key. Two files
can no longer share a prefix, and a new line can no longer precede an old one.

## The horizon

The marks cannot become exact: a busy shard would need 346 million. Kafka's watermarks keep only the gaps around marks, so a new mark between two
would refuse idle consumers early. The exact end is therefore a separate sequence. A position between the last mark and that end is checked
by reading the expired outputs, as a key prefix already was.

The end moves once a minute, because a consumer must be able to fetch the earliest offset that it was just told. A search reads one output in a quiet
shard, and about 28 in a busy one. Until the oldest output nears the horizon, it reads none.

A full disk still keeps expired inputs in the WAL, since erasing a file means replacing it.

## A restore's pause

A resend and a late new input have the same bytes. The runbook requires idempotency keys for resends, so an input without one is new, and is refused
if its application can reach a timer. Saving it unmarked was rejected: a resend without a key would then silently follow the timer that it had cancelled.

The refusal was `permission_denied`, because a shared session isolates that error, and the command line then advised another token. It is now
`cluster_paused`. It is final, except for Kafka. A gateway shares its sessions among callers, so a retriable one would hold their resends until the
pause had ended. A token that declares resends was not built: the producer that resends is the one that continues with new records.

The Python client gives each single append a random key for its own retries, so its new inputs passed as resends. Such a key now has a
suffix that the shard recognizes. A prefix would have changed the order of the keys, and increasing ones need no lookup.

## Kafka offset commits

The commit "Refuse overtaken Kafka commits, and show kafkajs one broker id" has both attempts below, and the next one reverts them.

It deleted the TCP probe, and refused every change without a member id that another connection's had overtaken. With librdkafka 2.17 behind a proxy
that held one commit, the offset was then 20 instead of 100. But a connected admin client's second reset failed without any fault. The refusal must close
the connection, or a second buffered commit would pass as the retry, and librdkafka's admin client then hung in 8 of 11 runs of up to 8 resets.
I had expected one retriable error. An offset that returns to an earlier commit only repeats outputs, unless the consumer has rewound.

## Overlapping kafkajs sends

kafkajs locks each broker id separately. So a `Metadata` request of its version that named only input topics got one broker with a constant id.
24 overlapping producers, two gateways and three freezes of two log nodes, on a busy machine:

| | Duplicates in two runs | Acknowledged sends of about 21,000 |
|---|---|---|
| Each gateway has its own id | 4 and 1 | 3,997 and 5,046 |
| One id | 0 and 0 | 18,918 and 19,027 |

But a producer first asks for all topics, as an admin client does, and learns the real ids. When the id changes, kafkajs closes and reopens one connection object,
and the old socket's end aborts the new authentication with a final error. That failed the first send of 5 and 8 of 24 awaited producers, against none before.

Listing the gateway under both ids avoids the close, but kafkajs gives the shared connection the id that it saw last. If it drops the gateway's own id
and keeps the constant one, the next answer renames the connection, and it then sends requests without records. After a closed connection it drops
the lowest id of that address first. With the constant id 0, the own id therefore never goes alone. A gateway also closes the connection at such a
request, and the id waits for format version 5, since a gateway of 0.4 would acknowledge it.

`clients/kafka/tests/overlapping_sends.js` with 24 producers of 200 sends each, which lose every third response and then a connection:

| | Duplicates in two runs | Acknowledged sends | Sends that kafkajs failed while it reconnected |
|---|---|---|---|
| Each gateway has its own id | 8 and 13 | 213 and 222 | 61 and 52 |
| Id 0 beside the own id | 0 and 0 | 722 and 256 | 45 and 69 |

A producer that gives up on a saved batch fails all later ones, which explains the low counts. Lost responses alone caused no duplicate, because the producer
stayed at its gateway.

| Other option | Verdict |
|---|---|
| A listener for producers | It needs a second address in every deployment, and protects only those who use it |
| One broker for consumers too | Every gateway would have to forward the requests of groups |
| Refuse a batch that equals a recent one | Awaited sends of equal records would fail after each reconnection |
| Id 0 without `allowAutoTopicCreation` too | The admin client sends that, and alternates between the two lists. From the source, each change would abort an authentication |

With `allowAutoTopicCreation: false`, the same script with 80 sends saved 9 of 308 records twice.

## A new consumer at an isolated gateway

`test_clients_leave_an_isolated_gateway` failed in 3 of 10 runs on a busy machine. A producer was suspected, but 346 new producers all
finished. The debug log of librdkafka 2.16 showed a consumer. It learned both ids from the isolated gateway, connected to that one, and was sent to the other
as its coordinator. It then asked the first for its topic and the second for the brokers. If the second answer came first, it removed the first broker
with the queued request, and skipped all later refreshes as "already being requested".

| Option | Verdict |
|---|---|
| The isolated gateway omits itself | While all shards are down, each gateway would list only the other, and cause the same removal |
| The others list it | New clients would be sent to stopped gateways |
| Close at every `FindCoordinator` | A Java client can ask before it knows another address, and a running consumer has requests for topics in flight |
| Close if the connection has asked only for the brokers | Chosen. The client knows the other addresses, and has no such request yet |

Of 40 new consumers at a gateway that reached no shard, 3 received nothing in 50 s before the change, and none after it.

## A frozen command

A process that was frozen for longer than its timeout failed its requests, and blamed the shard. The client's clock now omits the time since its last
event if a poll is over a second late. Only the command line enables that. A frozen gateway must still fail its requests, or it would send a change
long after its caller had given up and sent the next.

## The skip of a timer

A skip named a timer by its index before an input. A pending migration adopts timers of release 0.2 from a time that a change of the releases can move.
The faulted timer was then not adopted, and the skip fell on the input's own timer. Dropping that fallback would change the replay of stored
skips, and an operator's pause needs it. So the skip also stores the id. If it matches nothing, the timer faults and pauses its workload again.

## HTTP commands

Requiring `Expected-Revision` would refuse every plain `curl`, including the first deployment. Requiring it only with `Via` or `X-Forwarded-For` misses
TCP proxies and nginx's defaults. Neither was built.
