# Discovery and the choice of a cell

## Problem

Gateway-only members helped only clients that listed them. A client also adopted the first cell that answered: with another user's cell
on the port of a stopped replica, 8 of 30 writes went there.

## Decisions

The rejected options were judged by reasoning, and were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where addresses live | The primary collects and distributes them in memory. Clients verify each, so a wrong one is harmless | The replicated membership: a format change, and a configuration change for each new port |
| Placement | Rendezvous hashing in each client | Assignment by the cell needs state for each client. A periodic random move costs handshakes forever |
| Dials of learned addresses | A backoff of their own | In the common dial budget, unreachable addresses would delay the dials of configured ones |
| Two cells | Ask the endpoints first, and fail if they differ | A majority vote still chooses silently, and is wrong when most of the right cell is stopped |
| Another user's cell | Check the owner of the server's socket | Cell IDs cannot help when only that cell answers |

## Results

In `placement_test.go`, 6,000 pools and ten members: after 4 s each member has 562-645 clients and no voter has a connection, at three
handshakes a client. An eleventh member gets 556 clients with under 100 handshakes a second. A steady fleet makes no dial in ten minutes.

The first version dialed a killed member again before the next one. That took 3,279 dials in 5 s and left some standbys on voters.
Delaying that dial by 4 s reduced it to 1,678, with none on voters.
