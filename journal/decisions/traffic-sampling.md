# Finding the busiest clients and paths

## Problem

One client read one file 640 times a second, and nothing named either. Reads never reach the log, so no replica sees the whole load.

## Options

| Option | Why not |
|---|---|
| Metrics with a label for each client or path | Unbounded, and readable without `admin` |
| A sketch that always runs | It has an answer at once, but hashes a path and a client for every request, forever |
| The command asks each endpoint | The status page and a client behind a proxy reach one replica, and an endpoint list may omit gateway-only members |
| **One replica makes all members count for a few seconds** | Chosen. Otherwise a request and its response each cost one atomic load. It cannot look into the past |

The members exchange a new optional peer message. The previous release ignores it, and is then listed as missing. Our first version
set the message's cell ID, for which that release overwrites the sender's Raft ID with 0. The cell ID is now inside the new field.

In one run of `BenchmarkRecordRead` on a busy machine, a read cost 1.7 ns and no allocation without a sample, and 2.3 µs with one,
when every path was new to the table.

A table that reaches 4,096 rows keeps the 512 with the most requests and the 512 with the most bytes. The Space-Saving algorithm has an
error bound, but overestimates, and ranks by one measure only. A diagnosis should not accuse a client of requests that it never sent.
