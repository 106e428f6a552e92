# Shard workers in other languages

Once the cell assigns shards, a worker needs only a session, one watch and releases. The remaining difficulty is to make sure that
a program which lockcell does not control has stopped before its shard moves.

## `shards run`

It is `shards.Join` with a handler that returns when COMMAND has sent `released`, or when no process of COMMAND is left. The
supervisor of `lock` enforces the lease, so a stopped or killed `lockcell` changes nothing.

| Question | Chosen | Rejected |
|---|---|---|
| The lease is ending | Revoke everything at a quarter of the lease. A COMMAND that complies has no deadline and outlasts any outage | Ending COMMAND as `lock` does restarts the whole fleet after a 10 s outage. Revoking when the handler's context ends leaves no time to answer |
| A COMMAND without shards | No deadline. The first `acquired` is written only after the supervisor's socket has accepted one | A rolling deadline would kill an idle COMMAND whenever `lockcell` is paused |
| `released` without a `revoke` | Ignored, with a note. `failed` asks for a revoke | It can cross a revoke. COMMAND then answers that revoke too, and the second `released` could end a later ownership that is still in use |
| Other output | Ignored, with a note | Ending COMMAND would turn one `console.log` in a library into an outage. Ignoring is safe, because a lost `released` ends in the release timeout |
| COMMAND does not read | Lines queue in memory, at most two for each shard | A blocking write would stop the loop that enforces the release timeout |

## HTTP and Python

Each route is one request of the native protocol, and events use the existing watch. A long poll for a worker's whole shard list would
be simpler for a shell script, but costs the worker's shard count for each move.

Python runs a thread for each shard, like Go's goroutines, so that a handler is ordinary blocking code. Callbacks for acquire and revoke
would scale further, but leave it to each program to prove that its work has ended. The table orders replayed events by sequencer
instead of remembering the revision of each page, and applies a whole revision at once, so a planned move never shows as unowned.

## Metrics

They are totals. A label for each group would show paths to any certificate that can scrape, and its cardinality is up to clients.
The alerts name the command that finds the group.

## The drill

The history has one record for each call of a handler. The checker therefore measures what applications experience, and the same
code judges the earlier client-side coordinator. Deriving the figures from lock events would omit the delivery of the grant, and show
0 ms for every planned move, whose release and grant have one revision.

A shard can be given to a worker that has crashed but not yet expired, so the bound on unowned time restarts at each fault of one of the
group's workers. Under continuous crashes that check is weak, and `shards.crash_move_ms` is the figure to expect on.
