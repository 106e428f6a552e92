# `"conditions": null` made a transaction unconditional

**Found by** the tester `python`, as a lead.

**Symptom.** A transaction with `"conditions": null`, which `jq` makes of a misspelled field, was executed without fencing.
`"ephemeral_session_id": null` created a permanent file.

**Cause.** The decoder took `null` for an absent field, although `api/openapi.yaml` permits it for neither.

**Fix.** Both are invalid, over HTTP and in `lockcell txn`. A program that sends `null` for no conditions must omit the field or
send `[]`.

**Test.** Two cases in `internal/server/httpapi/invalid_input_test.go`.
