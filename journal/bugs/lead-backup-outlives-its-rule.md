# A backup file was still sent after its access rule was removed

**Found by** the tester `record`, as a lead.

**Symptom.** A running `backup save` continued after its principal had lost `admin`.

**Cause.** Only the start of the stream was authorized.

**Fix.** The gateway checks the confirmed rules before each part, as for a watch.

**Test.** `TestRemovingTheRuleEndsABackup` in `internal/core/gateway`.
