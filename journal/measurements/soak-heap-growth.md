# Heap growth in one soak drill

**Problem.** `soak` failed once, on `16926ae` with seed 539557436: the live heap grew from 54 to 71 MB, or 30% against a limit of 25%,
and resident memory by 17% against 13%. There was no violation. The cell and the load shared 4 cores, and the warm-up's writes took
443 s, where a passing run on another such machine had needed 164 s. That run saved no heap profile.

**Evidence.** We ran the failover phase without the warm-up and compared heap profiles of all five replicas, during about 630
elections. The only allocation that grew on all of them was the watch hub's recent history, by about 1.3 MB a minute. It is bounded by 16 MiB,
which is the size of the reported growth. A replica empties it when it applies a long backlog without its events, and the five
replicas indeed held between 1 and 8 MB of it at the same instant.

**Likely cause, not proven.** Replicas that were short of CPU emptied that history during the warm-up which is meant to fill it, and it
refilled during the measurement. On 8 cores, `1b26fd4` passed with a growth of 7.4% and 6.5%. The script and its limits are unchanged.
