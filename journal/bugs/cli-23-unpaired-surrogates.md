# cli-23: two paths with unpaired surrogates became one

**Found by:** the tester `cli`.

**Symptom:** `txn` wrote `/m\udcfcller` and `/m\udcf6ller` to one file. HTTP bodies and file contents had the same fault.

**Cause:** The raw text was validated as UTF-8, but the JSON decoder replaces the escape of an unpaired surrogate with U+FFFD.

**Fix:** `DecodeDocument`, which reads every JSON input of `txn` and HTTP, rejects such an escape as `invalid_argument`.

**Test:** `TestDecodeDocumentRejectsUnpairedSurrogates`.
