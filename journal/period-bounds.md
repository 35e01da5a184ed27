# Periods that start or end at a time

## Problem

A model that tried the console as a user would found it. A guest paid out its balance by a timer at 04:26. The page showed a balance of 0
at that time, and its export verified to 5,000. The page's list put the payout "after this state".

A timer runs just before the first input that is stamped after its deadline. A state at a time therefore lies among the timers of one
input, while `export` and `explain` took whole inputs. The console's CSV file had its own code to cut the timers, and the manual stated the
difference, which no auditor reads before signing.

## Options

| Option | Result |
|---|---|
| End the period with the whole next input | It includes later timers, and often a producer's later input |
| Let a state at a time exclude the timers | The state would depend on when the next input arrives |
| Cut the timers in each client | The export cannot do that, because it must replay to its end |
| Resolve both bounds to a position with a timer count, once, in `audit/src/period.rs` | Chosen. The console's cutting is deleted |

**The export** starts with a snapshot between two timers, and ends with a frame for the closing timers. A timer is selected by the next
input, so the frame has that input's timestamp and restore mark, and neither its data nor its cause. Its outputs have no chain check, which
covers a whole input; the file's final position has the whole chain hash.

**The explanation** puts the closing timers into `inputs`, and not into a field of their own. A program of 0.4 ignores a new field, and
would then find those timers in neither of two adjacent periods. It does understand an entry that stands for a timer. Such a program still
misses them if it pages with `to_offset` as the end.

## A due timer that does not precede the next input

An input that is resent in a restore's pause precedes the overdue timers. For a period that ended between the deadline and that input, no
closing timer fired, so the outputs of the period's last input were compared with none. `export` and `explain` then reported that the
history does not match its replay. The closing span now exists only if one of its timers belongs to the period.

## Right-to-left text

Isolating each JSON string was the first idea. It leaves records that are not JSON, and JSON inside a string, to be reordered. The console
instead isolates each run of right-to-left words wherever it creates text, so all punctuation and numbers keep their stored order. The price
is that a sentence with a comma or a number reads run by run from the left. A spreadsheet has no isolation short of invisible characters,
which would change the data, so only the arrow is replaced there.

## Large records

The browser's time to wrap one paragraph grows faster than its length. Cutting the record off would have hidden evidence, so the console splits
it into blocks of 4,000 characters, and the browser lays out only those that are visible.

The longest freeze of Chromium's page with one input and its equal output, on a busy machine, one run each:

| Record of about 900 KB | Release 0.4 | With blocks |
|---|---|---|
| One letter, repeated | 4.5 s | 0.03 s |
| A JSON array of 40,000 objects | 4.6 s | 0.07 s |
| Hebrew words between digits | 35 s | 0.8 s |
| Binary, shown in hex | 38 s | 0.7 s |
