# consensus-3: two cold starts used the same terms

**Who found it.** `consensus`.

**How it showed.** After an accepted loss, a returning voter either deposed the primary and made the majority discard newer writes, or
had the same term and reported no lost write.

**Cause.** A cold start took the last term of its log plus 1,000,000. A cold start that the disks had forgotten had done the same.

**Fix.** The term is also at least the Unix time in microseconds. Milliseconds would not do, because the gap of a million would then
put the terms 17 minutes ahead of the clock. The gap stays for a clock that is behind. Terms are now 16 digits long after a cold start,
and take 8 bytes in a message instead of 3.

**Test.** `TestColdStartExceedsTheTermsAndCountersOfAForgottenOne` in `test/failure/recovery`. Without the fix both terms are 1000004.
