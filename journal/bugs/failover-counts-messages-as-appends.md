# After a leader change, waiting messages blocked every append of their application

**Found by** a model's independent test of messages during failovers.

**Symptom.** 48,000 messages waited in 40 slow workloads. After the shard's leader restarted, an append to an idle workload of the
application was not saved for over 40 s.

**Cause.** Only the leader's memory said which waiting inputs are messages. A new leader charged all of them to the producers' credit, as
did the end of a pause.

**Fix.** From format version 4, each workload stores a lower bound on its waiting messages, which the credit omits.

**Rejected.** Omitting every inherited input would let each leader change admit another full backlog of appends. The stored count does not
hold senders or detect loops: a resumed loop must process the messages that waited, and would be paused again at once. A new leader therefore
admits another 16,384 messages before senders wait, and those wait on disk.

**Cost.** One field for each workload. The bug remains while version 3 is active.

**Test.** `waiting_messages::a_new_leader_saves_an_append_while_many_messages_wait`.
