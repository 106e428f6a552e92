# A mirror does not trust its directory

## Problem

`lockcell mirror` kept what it knew about its directory in memory, and assumed that nothing else changed the disk.

- A file that `sed -i` had replaced was linked into every later version, while `confirmed_at` advanced.
- Each process started the retention of old versions again. Under cron no version ever expired, including one with a deleted password.
- A mirror published before it cleaned up, so it never recovered from a disk that old versions had filled.
- inotify resolves `current` when the watch is added. A watcher thus saw only the removal of its first version.

## Decisions

The rejected options were not built.

| Question | Rejected | Chosen |
|---|---|---|
| Detecting a local change | Size and modification time: `cp -p` and `touch -r` preserve them. Change time: each new hard link moves it. inotify: one watch for each directory, Linux only, and blind while the mirror is stopped | Compare the content, before a file is linked and before each confirmation. That reads the whole copy, usually from the page cache, every 5 s |
| The expected mode | Computing it from the umask: a default ACL or a file system without modes would cause endless repairs | Create a file and a directory at the start, and read their modes |
| When a version was replaced | The time of the link: with frequent runs and a long retention nothing would expire. A state file: it cannot be written on a full disk | The modification time of the version's directory, which is set just before the link moves |
| Stable paths for watchers | Links in DIRECTORY itself: a file in the cell could be named `status.json`, or shadow a file of the user | The subdirectory `configmap`, with the kubelet's layout |
| Running COMMAND | Beside the updates: `current` could change while a program reloads | Between the updates, with a timeout. A slow COMMAND shows as an old `confirmed_at` |

A failed COMMAND is repeated, because otherwise one transient error would leave a program on old configuration until the next change.
For the same reason it runs at each start, even if the copy was already correct.
