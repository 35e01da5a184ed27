# The console rewrites numbers, and omits columns and rows silently

**Found by** a model's independent test of the console in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| `12.50` became `12.5`, and a spreadsheet rounded 16 digits | Only a number's significant digits were compared | A number keeps its text, and is text in a file above 15 digits |
| Over 1,000 distinct values removed every value column | The limit dropped all | The most common 1,000 have columns, and a notice counts the rest |
| A timer at `i64::MAX` replaced the list of inputs with an error | `Date` cannot hold it | Such a time is shown as the API sends it |
| Three timers' faults were one row | Rows were merged by input offset | They are merged by offset and timer |
| "Lagging workloads" looked complete | It has the 10 oldest | A note says so, with the total of waiting inputs |
| A new zone kept the earlier state while the gateway hung | Only the time's text was compared | The zone is compared too |
| Find denied causes that the page showed | The page and the search worded causes differently, and the search ignored redrives and the timers of outputs | Both use one wording, and the search reads both |

Changes, effects, a fault's details and timers without outputs exist only in a replay. Searching them would replay the
whole horizon, so the page says that they are not searched.

**Tests:** `crates/gateway/console-test/evidence.test.js` and `finds_a_redriven_input_by_its_cause`. The note on lagging
workloads has none.
