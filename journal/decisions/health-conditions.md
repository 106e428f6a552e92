# Health conditions and the status page

At a full storage quota, and for two minutes after a restore, the cell refused requests while `status` said "healthy".
The status page had no diagnosis at all, and stopped refreshing while any text was selected.

## When is the storage quota reached?

A write is refused if it would exceed the limit, so the use stops short of the limit, and `use >= limit` misses the case.

| Option | Result |
|---|---|
| Remember the last refusal | Rejected. It differs between replicas, is lost in a restart, and needs a rule for its end |
| A fixed percentage | Rejected. 1% of 32 GiB is 328 MiB, in which nothing is refused; 1% of 10 MiB is less than one file |
| The largest transaction no longer fits | Chosen. It follows from the state, and means exactly that some valid write fails |

That rule would call an empty cell with a quota of 1 MB full, so over half must also be used. A quota below 2 MiB can
therefore refuse a large write without the condition, and one below 5 MiB is reached without a warning.

A gateway's limits do need the time of the last refusal: a client is refused at its share, which is half of the watches, and
a burst ends between two scrapes. One refusal counts for 15 s, and the alert waits 45 s, so a single burst raises none,
while the 2 minutes after a restore do. The request path pays one comparison.

At the connection limit, `status` itself is refused, and it first advised checking `--endpoints`. It now recognizes that
refusal. Connection slots reserved for it would need a second kind of connection in the protocol.

## Exit code

A warning leaves the exit code 0. Otherwise `until lockcell status` would stall a rolling restart for the last 30 days of a
certificate. A refusing condition gives 1.

## One diagnosis

A browser can reach only the replica that served the page. `GET /v1/health` therefore runs the command's function on that
replica's status and the primary's. Without a primary, the replica reports which members answer its own status messages,
which is enough to count a majority. Fetching every member's status would need a new peer request, and was not built: the
page lacks the conditions of the other backups, and says so.

Replacing the page's content lost the selection, focus and scroll position, which is why refreshes had been suspended during
a selection. Nodes are now updated in place, with table rows matched by key. A DOM diffing library would be the page's only
dependency, for 30 lines.
