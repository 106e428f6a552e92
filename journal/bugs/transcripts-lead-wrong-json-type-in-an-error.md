# An error named the wrong JSON type

**Who found it.** The tester `transcripts`, as a lead.

**How it showed.** A string as `max_stored_bytes` was refused with `expected an unsigned 32-bit integer`, although the limit has 64 bits.

**Cause.** That text was the default for every type other than strings, arrays and objects.

**Fix.** The text has the field's own size, and names Booleans.

**Test.** The quota case in `internal/server/httpapi/invalid_input_test.go`.
