# Environment variables and empty input

## Problem

Every flag had a variable named after it alone. `LOCKCELL_COUNT=1`, set for `watch`, made `shards configure` shrink a group of 64
shards to one. The container image's `LOCKCELL_DATA_DIR` reached `dev`, and a replica's `LOCKCELL_NAME` named every worker on its
machine. Two exceptions (`--recursive` of `rm`, and `--prune`) had already been added one at a time.

## Options

| Option | Why not |
|---|---|
| More exceptions | Each new flag is unsafe until somebody notices. `quota set --path` would have read `LOCKCELL_PATH` |
| The command in the name, as in `LOCKCELL_WATCH_COUNT` | Renames every variable, and a write whose condition is silently ignored is a wrong result |
| A variable only for a flag that one command has | Adding a flag to one command would remove a variable from another |
| **A list of the flags that have one** | Chosen. A new flag has none, and the help text shows those that do |

## Empty input

`false | lockcell txn` succeeded under a lock, because the fence made the transaction valid, and `import --prune` of an empty
directory deleted everything. `false | lockcell put` is the same mistake. Refusing every empty `put` would break scripts that
create marker files, so `put` reads the size first and refuses only if content would be lost. That read is not atomic with the
write: it guards against a mistake, and is no condition.
