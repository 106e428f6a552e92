# reports-2: running replicas overwrote their repaired volumes

**Found by** the tester `reports`.

**Symptom.** An operator unmounted, repaired and mounted failed volumes while the replicas retried. The cell lost its majority, and
after the `init` that `status` advised, every copy of its data.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A retry created an empty directory below the mount point | `datadir.Opener` creates data only on the file system that last held it. An emptied directory on that file system still rejoins by itself |
| An open directory wrote by path, also after a mount had put other data there | `guardedFS` compares the directory's inode before each operation on a path. The engine does so twice a second and then starts on the new data, which covers a volume that is mounted after `serve` starts |
| A verdict of data loss about the hidden directory was applied to the volume | `Close` reports `ErrReplaced`, and nothing is set aside then |
| A start deleted every state that `metadata` did not name, even if the named one was absent | It deletes none in that case |
| Replicas that had all set their data aside looked new | A founder with set-aside or `conflict-` data refuses `init`, on whichever replica it arrives, and `status` names that data |

**Cost.** One `stat` for each file operation. A replica whose volume is replaced by an empty one on another device needs a restart.
The check and the operation are two system calls. `os.Root` would close that gap, but Pebble's `vfs.File` cannot wrap its files. A replica
that has not joined a cell only writes `metadata.new` and renames it, and a mount between those steps fails the rename.

**Tests.** `TestReplicaWaitsForItsUnmountedVolume`, `TestReplicaChangesToAVolumeThatIsMountedAfterItsStart`,
`TestOpenDirectoryDoesNotChangeTheDataThatReplacesIt`, `TestMetadataThatNamesAnAbsentStateDeletesNoOther` and
`TestInitIsRefusedWhileAReplicaHoldsSetAsideData`.
