# Quotas for a subtree and for a principal

## Problem

One team could fill `max_stored_bytes`, and the writes of all others were then refused. A file has no owner, so bytes are limited by
subtree. Sessions have a principal, so they and their claims are limited by that.

## Knowing the size of a subtree

| Option | Why not |
|---|---|
| A counter for every directory | Each write updates one record for each level, also in a cell without quotas |
| Scan the subtree when the quota is set | At 5 to 15 µs a file, a million files stop every replica's applier for seconds |
| The client measures, and passes the size | Writes between the listing and the command are lost for good |
| **Count in steps, as due work** | Chosen. The record holds the first uncounted path, and a write is charged only if it lies before that |

A property test interleaves the steps with writes, expirations and restarts, and compares the result with a listing. The sessions and
claims of a principal are derived from memory, so they need no stored counter. Without a quota, each hook tests the length of a map.

## What we nearly missed

- The stored result of a refused request counted against the cell's limit for 24 hours, so a client at its own quota could still fill
  the cell with refusals. Those now expire after 10 minutes and use no quota. Successful keyed requests still count only for the cell.
- The first metrics had the path and the principal as labels. Any certificate may read the metrics and the status, so both now have only
  a ratio or a count.
