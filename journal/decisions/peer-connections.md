# One connection for each pair of replicas

**Problem.** A pair had six one-way connections, each with a reader, a writer for each burst, and keepalives. One round of
heartbeat, append and replies cost three packets and about six wake-ups. A restarted replica's backlog was limited only by Raft's 1 MiB.

## Which connection

| Option | Decision |
|---|---|
| Only the lower name dials | A joining member is unknown to the others, and a restarted one would wait for their next retry |
| Both dial, and a tie is refused | The survivor can be a dead connection from before a partition |
| **Both dial, each sends on its newest, and the lower name retires the rest** | Chosen. Both read until the end, so a simultaneous dial loses no whole message |

Two faults of a two-way connection showed on paper. The close of a cancelled dial looked like a crash to the acceptor, which
therefore waits for a third message. And a replaced member that is still running could dial in and attract its successor's
messages, so that third message is the dialer's address. Two running processes with the same name *and* address still take the
connection from each other. Raft IDs keep that safe, but it costs that member's availability.

Keepalives are gone. The send window needs acknowledgements anyway, and a connection without unacknowledged data has no
retransmission backoff from which to be rescued. One tick of 200 ms replaces the timers for keepalives, redial backoff,
overlapping dials and queue age.

A real one-way fault stops both directions of a TCP connection. The drill's nftables filter had imitated a one-way loss of
messages by port, which would now have spared a connection that the other side dialed. It selects by TCP flags instead.

## Heartbeats behind bulk data

Priority within a frame is not enough, because a heartbeat cannot overtake bytes that are already in a kernel, a switch or a proxy.

| Option | Decision |
|---|---|
| `TCP_NOTSENT_LOWAT` | Sees neither the queue in the network nor a proxy's buffers |
| A fixed window | 256 KiB is 250 ms at 1 MiB/s, and limits an 80 ms link to 3 MB/s |
| A window that shrinks as the round trip grows, like a snapshot's | Client traffic raises the round trip, so replication would yield to the load that it has to carry |
| **Capacity from the spacing of back-to-back frames** | Chosen. The window is the capacity times the shortest round trip plus 25 ms |
| A second connection for catch-up appends | Not built. At each switch between the connections, appends would overtake each other, and Raft would reject and resend them. The queue that delays other peers is on the shared link, whichever connection fills it. Catch-up has a margin of 10 ms in the same lane instead |

On virtual links of 8 MiB/s with 0 and 40 ms of delay, the window uses over 95% of the link, and a heartbeat waits for at most the
margin plus three frames. It has not been timed on a real link. Above about 100 MB/s, Raft's limit of 1 MiB is the narrower one.

**A wrong guess.** A new connection first started at 512 KiB, so that a new primary could send its backlog at once. With four
writers of 256 KiB on links of 1 MiB/s, that hid the heartbeats for 0.5 s, and the cell had two elections in that time. A new or idle
connection now starts at 128 KiB, its first sample replaces the estimate, and each frame of an append counts as a sign of life.

The reset of an idle connection was [later removed](socket-mechanisms.md).
