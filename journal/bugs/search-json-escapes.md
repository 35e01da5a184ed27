# A search misses texts that JSON has as escapes

**Found by** a model's independent test of replay and search: `Hotel "Adler"` and `CORP\alice` had no match, and neither
had an escaped letter beside a lone surrogate.

**Cause.** The search parsed a record and serialized it again, which keeps `\"` and `\\`, and gave up if any part was
refused.

**Fix.** Each string is decoded as bytes in place, which permits lone surrogates.

**Test:** `matches_quotes_and_backslashes_also_beside_a_lone_surrogate`.
