# Shards that are served, not only owned

**Problem.** The cell counted a shard as healthy if a live session held its lock. A worker in a crash loop kept ten of 30 shards on dead
sessions, one bad shard marked 300 workers as failing, and a handler that preloads for 3 s made each move a 3 s outage.

The alternatives below were rejected by reasoning, and were not built.

## Preparation

The next owner is queued on the shard's lock, as before, but the revocation is a second assignment that follows its answer.

- *A record beside the lock* would have needed its own clean-up when a session ends, and its own quota. A waiter has both, and gets the
  shard in the entry in which a crashed owner expires.
- *Revoking in the entry of the answer* saves one planner round. That round costs no served time, and lets the planner check once more
  that the next owner is healthy.
- Workers without a preparation step answer too. The answer shows that the worker is alive before another gives a shard up.

## Blame

- **Crashes** count against the name and the host, because the default name changes at each restart. Only workers that joined after the
  crashed one's last renewal are affected; otherwise one crash would penalize every worker of its machine. An expiry without shards counts
  too, since a worker in its backoff has none, and the backoff must last as long as the loop. The records are in a hash table of fixed
  size, which needs no quota and no timer.
- **A failure** first counts against the worker, and is withdrawn when the shard has failed on three. Bad workers have the lowest load, so
  the ordinary choice of a receiver would send a good shard from one to the next and then clear them all. A failed shard therefore prefers a
  worker that serves other shards.
- **A failing shard has no owner during its backoff.** Leaving it with its last owner would recover sooner, but that worker would
  retry every second, and routers would keep sending to it.

## Reasons

A move's reason replaces the cause `requested`, so the lock history and its readers needed no new field. The successor's grant keeps
`queue_advanced`, by which a watcher follows the queue.

## Known limits

- A worker whose preparation hangs can be the next owner of a crashed worker's shard, and gets it at the expiry. The shard is then unserved
  for the lease and the prepare timeout. In the first minute of `scenario=misbehavior`, the longest outage was 45 s with 60 workers, and 65 s
  at full size.
- A shard that crashes its workers is not recognized. The shards of a crashed worker often move together, so all would be blamed.
- A killed worker counts as responsive for up to half of its lease.
