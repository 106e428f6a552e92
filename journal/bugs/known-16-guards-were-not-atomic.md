# known-16: the checks of `import --atomic` and of an empty `put` were not atomic

**Found by:** the list of known bugs.

**Symptom:** Beside a concurrent writer, `import --atomic` committed a tree with a foreign file, if that was new or beyond its 128
conditions. An empty `put` erased content that was written just after it had read the size.

**Cause:** No condition could express either check, so both were reads.

**Fix:** A request can carry a `FileGuard`, which the state checks from format 5: a file is absent or empty, or no file below a
path has changed after a revision. The [earlier argument](../decisions/atomic-import.md) was that the latter needs a scan of the subtree or a
record for each directory. The watch history answers it without either. The state reads at most 256 KiB of it. If that is too
little, or a change may be irrelevant, the import reads the changes itself, and tries again from the current revision.

The guard is no part of the request's fingerprint, so the command can repeat a request without it, under the same ID, when an
earlier release rejects the field. New kinds of conditions would have made that repeat a different request, as would a condition
on the modify revision for a repeated `put --request-id`.

It costs an optional field in the client protocol. The first version caused
[commands-2](commands-2-guarded-import-above-quota.md) and [commands-4](commands-4-prune-beside-ephemeral-writes.md).

**Test:** `TestImportWithConcurrentWrite`, two cases of which had expected the mixed tree;
`TestEmptyInputErasesNoConcurrentWrite`; `TestGuardOfASubtree` and its neighbors.
