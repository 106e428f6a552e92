# known-17: two old disks lose a write, and its last holder did not report that

**Found by** the list of known bugs.

**Symptom.** Three of five replicas stored a write, and stopped before the next entry. Two of their disks were reverted, and four replicas
continued without the write. The third holder returned, replaced the entry, and reported no `writes_lost`.

**Cause.** A replica reports only entries up to its commit index, and stored that index only with the next entry, up to 100 ms later.

**Fix.** The log writer passes each new commit index to the kernel as soon as no write is pending. It then survives a crash of the
process and an orderly reboot.

**Cost.** At most one more wake-up and one small write for each commit, with no sync. No reply waits for that write, but the next entry can.

**Not fixed.**

- *The report after a power loss,* if the replica had synced no commit index that covers a lost entry. A sync for each commit would double the
  syncs and only shorten the window: the client has its answer before the backup learns of the commit. The backup's log is then the same as
  if only it had received the entry, which is usual after a power loss and loses nothing.
- *The loss itself.* The four running disks are identical to those after a power loss without that write, in which the fifth machine
  failed. The cell must serve then. [Waiting for every voter](../decisions/cold-start.md) is the only alternative.

**Test.** `TestBackupReportsTheLossOfTheLastWrite` in `internal/server`, which has both limits as expected failures.
