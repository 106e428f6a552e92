# Crash hint: two companions that shut down the control connections

## Problem

The kernel frees a killed process's memory before it closes its sockets, so peers see EOF about 100 ms after `kill -9` of
a 500 MB replica. The aim for the whole failover is 30 ms.

## Options

1. One child that alone holds an extra liveness connection from each peer, and dies of a SIGKILL parent-death signal.
   This was the plan, and the mesh had the extra channel for a few commits. Two faults showed on paper: the death of the
   child alone makes every peer suspect a healthy primary, and the connection has no keepalives, since the child has no
   TLS state.
2. A child that holds *duplicates* of the existing control sockets, catches the signal and calls `shutdown`, which acts on
   the socket and not on one descriptor. Its own death closes nothing, and there is no extra connection.
3. Option 2 with two children, started from two locked threads. The signal is sent when the forking *thread* exits, after
   it has dropped its reference to the memory. The last thread to drop it frees the memory, so a single child should
   sometimes get its signal no sooner than the sockets close.

`go test ./internal/server/companion -run '^$' -bench . -benchtime 40x`: SIGKILL to EOF on loopback, a parent with 500 MB in 4 KiB
pages, 40 kills per row in alternation, 8 cores shared with other jobs (load average 12-15).

| Companions | p50 | p90 | Maximum |
|---|---|---|---|
| 0 | 105.5 ms | 117.7 ms | 133.3 ms |
| 1 | 1.1 ms | 88.0 ms | 130.4 ms |
| 2 | 0.6 ms | 4.8 ms | 7.8 ms |

## Choice

Option 3. One companion was late in more than a tenth of the kills, which the 20 kills of the first prototype had not
shown. That share of slow failovers would be visible in a drill's tail latency.
