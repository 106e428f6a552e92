# known-7: operations did not finish under overload through gateways (not reproduced as a hang)

**Who found it.** The run at [ten times the rates](../measurements/four-and-ten-times-the-rates.md).

**How it showed.** 1.4 million operations were unfinished on half-idle machines, and reads were slowest.

**Attempt.** The simulator got five voters, six gateway-only members and links of 12.6 MB/s. For 30 s, 60 clients offered 500 reads and 500
writes of 8 KiB a second, which is over three times what the primary's link carries to ten members. Each row is one seed.

| Faults | Peak backlog | Writes a second while it drains | Empty after the load's end | Sessions in jeopardy |
|---|---|---|---|---|
| None | 18,000 | About 160 | 64 s | 0 |
| Seven kills of the primary | 22,000 | About 130 | 92 s | 0 |

**Cause.** In the simulator it is capacity: the backlog drains at about the rate of the primary's link, while no processor is busy. Reads wait as
long as writes, probably because they share the client's window. A drill counts what remains after 60 s as unfinished. The run at full size was not repeated.

**On the real transport.** Three voters and two gateway-only members each had 8% of a core. For 20 s, 12 Go clients offered six times the rate that
they had reached in a closed loop: reads and writes of 8 KiB, listings, and acquires with releases, all without deadlines. 20 Python sessions ran beside them.

| Faults | Operations | Backlog at the load's end | Empty after the load's end | Errors | Sessions in jeopardy |
|---|---|---|---|---|---|
| None | 47,000 | 36,000 | 55 s | 0 | 0 |
| Six kills, of each member in turn | 88,000 | 78,000 | 112 s | 0 | 0 |

The backlog drained at about 700 operations a second, each kind in proportion to its share, and the cell was healthy afterwards.

**Fix.** None.

**Test.** `TestFlowControl/overload_through_gateways` is a shorter version. It passes.
