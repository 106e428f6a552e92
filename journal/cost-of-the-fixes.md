# What the fixes after `3a6293b` cost

**Method.** Full-size `lockcell drill run rookline`, with 20 kills of the primary, on one 32-core machine. The commits ran alternately,
three times each. All six runs passed, with no failed operation and no lost session.

| Commit | p99 of all operations (ms) | p99 of the worst class (ms) | Cores of the cell | Median restart (ms) |
|---|---|---|---|---|
| `3a6293b` | 10.9, 10.3, 10.9 | 13.5, 12.7, 13.0 | 3.43, 3.39, 3.35 | 269, 235, 339 |
| `688caae` | 9.5, 9.6, 9.6 | 11.4, 11.8, 11.7 | 3.41, 3.46, 3.40 | 365, 337, 246 |

**Result.** This load shows no cost, although a read of a file now takes two lookups. No change aimed at the lower p99, and its cause was not traced.

Full-size `reconnect-storm` ran in the same way at `d8cf46b`, and passed with no session in jeopardy. Its p99 was 76, 78 and 71 ms, against
106, 83 and 92. The cell used 4.01-4.07 cores, against 3.79-3.85, which is 6% more.
