# Mirrors

## Problem

A copy built from a listing, a watch and single reads held a mismatched pair after 89 of 200 transactions on two files. A
read returns the newest content, which can be newer than the event that caused it, and the cell keeps no old contents.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Each client reads the changed paths with `GetFiles` until its watch has passed that read's revision | It never finishes if over 128 files change in a round trip. A watch confirms a quiet subtree only every 5 s, so a linearizable read needs another request. Go and Python would each have the algorithm |
| Contents in watch events | The history would store every content again, and every write would pay for it |
| A replicated revision for each directory | One more record for each ancestor in every write, and a new state format. It does not say what changed |
| A stream of the subtree from one view | It starts again at each failover, so a large copy never completes while replicas fail every 3 s |
| **`ReadTree`: bounded updates with a cursor** | Chosen. The algorithm is in `state`, once. A client only applies updates |

## Decisions

- **Finding the changes.** Scanning the stored history for each request multiplies the cell's event rate by the number of
  mirrors. An index that `Apply` maintains would slow every write, and a map by ancestor grows with the depth of a path. The
  index is a cache of history segments that reads fill, each sorted by path, so a subtree is one binary search.
- **Progress.** The cursor alone converges only if the client reads faster than the subtree changes, which Python need not.
  The replica therefore pins the view of an incomplete copy. Correctness never depends on the pin.
- **A wrong first bound.** The first version limited only the number of pins, to 64. A view also retains the store's write
  buffers, so that could have held 2 GB. Pins are now limited to two flush intervals.
- **Superseded changes are skipped.** Sending the current content for each event could make one revision 32 MiB. Sending it
  only with the file's last event keeps a revision as small as its transaction.
- **Lost entries.** After a cold start that accepted data loss, a cursor can name a revision that the cell no longer has,
  although the history is not compacted. Every revision has an event, so a gap shows this, and the copy starts again.
- **Admission.** Eight listings run at a time, and each waits for a quorum round, which is too slow for 1,200 mirrors on a
  replica. The update of a complete copy is smaller and is admitted as a point read.
- **Local versions** are trees of hard links. Reusing an old directory would make an update independent of the number of
  files, but a slow reader would then see a mixed state instead of an error.

## First runs

These are single runs on 8 cores that other jobs held at a load average of 30 to 70, so they show only magnitudes.

| Run | Result |
|---|---|
| Start on 100,000 files of 128 bytes | Go 0.34 s, Python 1.2 s, command line 10 s |
| Linearizable read in Go, of 2 and of 100,000 files | 0.5 and 1.2 ms |
| Next local version of 100,000 files | 3.6 s |
| `mirror` drill: 500 mirrors, 50 workers, three primaries killed | Updates after 110 ms at p99 |
| The same with 300 mirrors, no fault and publications of 1 MiB | 3.8 s at p99, and 1.8 s for the other load, with 0.5 s of generator lag; replicas peaked at 242 MB. Each mirror receives its own copy |

`TestSnapshotsAreNeverMixedDuringFailovers` fails if the client exposes an incomplete copy.

## Fan-out to 6,000 mirrors

The first two full-size `mirror` drills (`e6283d9`, five 4-core VMs) failed. Updates took 479 and 466 ms at p99, against a
target of 250 ms, and the reference load's p99 rose from 50 to 119 ms and from 31 to 132 ms. A replica's link there carries
15,000 to 19,000 packets a second, of which the reference load uses about 10,000. Each mirror received an event and then
sent its own `ReadTree`.

The gateway now runs that read for many mirrors at once and sends the result in the watch batch. The table is for 600
mirrors with their own TLS connections to three local replicas, and 20 publications of 4 x 1 KiB in 10 s, less an idle
10 s. Packets are the TCP segments of both directions from `ss`. The versions ran alternately at a load average of over 60,
so the CPU times, which include the commit, show only magnitudes. With an MTU of 1,500, both need 2 or 3 more data packets.

| For one mirror | Event and read | Push |
|---|---|---|
| Packets for an update | 5.7, 5.2, 6.1 | 2.0, 2.0, 2.0 |
| Replica CPU for an update | 171, 77, 168 µs | 91, 48, 44 µs |
| Packets in an idle second: confirmations and probes | 1.4, 1.3, 1.4 | 1.3, 1.4, 1.3 |

These decisions come from reasoning; none was measured by itself or at full size.

- **The shared read is an ordinary one, with the caller's identity.** Access rules, checksum confirmation and the detection
  of lost entries therefore need no second implementation. Mirrors with different principals share no read.
- **An update names the revisions to which it applies.** Starting at the first event would let more mirrors share it, but
  would miss a revision gap before that event. A mirror outside the range reads for itself.
- **Rounds of 384 mirrors, without a timer.** One burst to 1,500 mirrors would occupy such a link for 90 to 180 ms, ahead
  of every response. The next round's read waits behind the packets of the previous one, so the link sets the rate, and
  a response waits for a quarter of that. Each round reads the newest state, so overlapping publications merge. Pacing one
  shared result instead would make the second of two publications wait for two whole fan-outs.
- **A push confirms nothing.** The client cannot know when the gateway read it, so `ConfirmedAt` advances only with requests.
- **The read does not run in the watch's `Send`,** where it would delay the other watches of the connection.

## Full-size runs with pushes

| Mirrors in a round | Machines | Update p99 (ms) | Reference p99 alone, then mirrored (ms) |
|---|---|---|---|
| 384 | Those of the first two runs | 325, 236 | 106 to 104, 47 to 58 |
| 384 | A second group | 265, 237, 237 | 66 to 81, 44 to 77, 40 to 68 |
| 768 | The second group, directly afterwards | 241, 140, 158 | 55 to 86, 36 to 50, 39 to 66 |

We kept 768. The two sizes did not alternate, and the reference load's median fell from 24 to 14 ms over these six runs, so part of
the gain may be the machines'. No run exposed a mixed state.
Two more runs with 768, on a third group, gave 142 and 135 ms, with a reference p99 of 26 to 40 ms and 28 to 48 ms.
