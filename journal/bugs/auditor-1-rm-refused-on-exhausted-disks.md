# auditor-1: `lockcell rm` was refused on exhausted disks because of its own key

**Who found it.** The tester `auditor`, and the tester `exhaustion` on real processes (exhaustion-4).

**How it showed.** After about 1,900 keyed deletes of small files, `rm` of another exited with `overloaded`. Once sessions were refused, so did `rm -r`.

**Cause.** Both add a random key. Its result stays for 24 hours and takes more space than a small file frees, so such results are limited.

**Fix.** A key that the command or the Go client chose itself is optional. If the cell answers that it has no space for the result, and every
copy is known not to have been executed, the request goes without an ID, and the gateway assigns one. That copy is never hedged, and is sent
again only after a refusal. The first condition keeps the key under ordinary overload. The second keeps a late keyed copy from deleting a newer file.

Two options were rejected. Accepting every keyed delete of an existing file lets the deletion of many small files grow the state until the
replicas stop. A shorter retention for such results lets a repeat delete a newer file.

**What remains** is part of [storage-5](storage-5-refused-writes-fill-the-disks.md): a full disk cannot remember more keys. A delete
with the caller's own key is still refused, and an `rm` that omitted its key has no request ID to print if its reply is lost.

The Python client does not omit keys, so its delete is refused if it also gets no session. It promises that `request_id=error.request_id` repeats a call
safely, and that no copy executes after `is_final`. After a lost reply to a copy without a key, neither holds: a program that follows the manual
would delete a newer file. The refusal is the safe answer. `test_delete_succeeds_without_space_for_a_session_or_a_key` is the expected failure.

While acquires are refused, the shards of a departed worker stay without an owner. Each grant and release adds to the lock and watch histories, and
workers can fail any number of times, so those grants would use up the space for deletions. `TestShardsOfADepartedWorkerMoveWhileAcquiresAreRefused` is the expected failure.

**Test.** `TestRemoveCommandWorksOnExhaustedDisksWithoutAnyAllowance` and `TestOptionalKeyIsOmittedOnlyWhileNoOtherCopyCanTakeEffect`.
