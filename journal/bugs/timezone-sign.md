# `--timezone UTC+2` meant UTC-2

## Found by

A model's independent test of audits and replay.

## Symptom

Audits and restores with `UTC+2`, `GMT+1` or `UTC-05:00` as their zone used an instant that was twice the offset away,
and succeeded.

## Cause

jiff's `parse_time_zone` falls back to POSIX rules, whose offsets count westward.

## Fix

A zone is a name in the time zone database, or an offset that `normalize_offset` reads as it reads the suffix of a time.
Every other POSIX rule, such as `CET+1`, is refused. The database's own names `Etc/GMT+N` keep their standard meaning.

## Tests

`a_timezone_has_the_sign_of_the_same_suffix_in_a_time` and `rejects_posix_timezones` in `crates/protocol/src/text.rs`.
