# The console's CSV files have wrong balances when a timer is due

**Found by** a model's independent test of the console in Chromium.

**Symptom.** A period that ended at a payout's time had the balance before the payout, and the next period opened with
it. The file of all states had an unmarked stale balance for a workload that was paused before its timer.

**Cause.** A state at a time can lie among the timers before the next input. The period's file asked for states by
offset, and both files ignored `unfired_timer_count`.

**Fix.** A bound that is a time selects its state by that time, and the page's time is the default end. The rows omit
the timers that the opening state includes, and add those that the closing state includes, so that they lead from one
state to the other. A state that lacks a due timer is an error row, and the file's name has `INCOMPLETE`.

**Tests:** the first two in `crates/gateway/console-test/evidence.test.js`.
