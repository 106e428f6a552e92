# drill.md stated a latency that no recorded run met

**Found by** the list of known bugs.

**Symptom.** The table of standard drills said that unrelated clients keep a p99 of 50 ms in `bursts`. The [recorded runs](../measurements/bursts.md) had up to 252 ms.

**Cause.** The page gave the expectation of the script as a result.

**Fix.** It states both. The script keeps its expectation, so the full-size drill may fail.

**Test.** None, since only the text changed.
