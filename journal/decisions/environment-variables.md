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

## Safeguards

With the list, a command ignored the variable of a flag that it lacked, so `LOCKCELL_DRY_RUN=true lockcell rm -r /tree` deleted the
tree. The same mistake let `import` and `txn` overwrite a file under `LOCKCELL_IF_ABSENT` or `LOCKCELL_IF_REVISION`, and let `rm -r`
use several transactions under `LOCKCELL_ATOMIC`.

| Option | Why not |
|---|---|
| A dry run in every command | `member remove` or `init` could only print their arguments, and the next command could still forget it |
| Refusing each mutation where the command line sends it | It misses `backup restore`, `export` and the COMMAND of `lock` |
| **One check before every command, with a list of the read-only ones** | Chosen. A new command refuses until it is listed or has the flag |

`LOCKCELL_LOCK` and `LOCKCELL_SEQUENCER` are not refused by the commands that change settings. `lockcell lock` sets both, so the refusal
would break every script that serializes its administration with a lock.
