# slow-link: a subscriber behind a slow link changed its parent without end

**Symptom.** A gateway behind a link of 1 or 2 Mbit/s got a backlog of files of 200 kB that the link carries in 16 s. At 1 Mbit/s it had not caught up after 104 s, and had changed its parent 56 times.
A backup on the same link needs 17-19 s, as did a gateway of `65b3af6`.

**Cause.** The parent's statuses share a connection with its entries, so every parent seemed silent. Each new parent sent its window of 4 MiB into the same link. The three connections then stalled in turn,
and the transport replaced them, which discards a partly sent page.

**Fix.** The first change is still immediate, because the parent's own link may be the slow one. After that the subscriber keeps its parent while parts of a page arrive from it, until it has the entries that were missing at the change.

Each cell is one run, in seconds. A shaper queues for 200 ms, and a policer drops at once.

| Version | Shaper, 1 Mbit/s | Shaper, 2 Mbit/s | Policer, 2 Mbit/s |
|---|---|---|---|
| Before | Over 104 | 35 | Over 63 |
| The backoff of changes grows to 32 s during a backlog | 54 | 36 | Over 70 |
| The same, and no change to a candidate that was silent in the last second | Over 60 | Over 60 | Over 60 |
| A parent whose page is arriving is not silent | Over 50 | 34 | Over 50 |
| The fix | 43 | 40 | 36 |

**Open.** Up to three parents still send the same entries before the subscriber settles, and the transport can take their stalls for an MTU black hole.
A parent cannot withdraw the pages that it has queued. The simulator does not report partly received pages, so only a test of the selector covers the rule.
