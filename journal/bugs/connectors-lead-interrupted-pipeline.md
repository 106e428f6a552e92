# Ctrl-C on a pipeline stored its truncated input

**Found by:** the tester `connectors`.

**Symptom:** Once in 800 attempts on one CPU, `producer | lockcell put` stored what the producer had written before Ctrl-C.

**Cause:** The signal also ends the input, and the request could be sent before the goroutines that cancel the context had run.
`txn` shares the code.

**Fix:** After the end of its input the command sends itself a harmless signal, and continues only if that arrives first. A signal
can still be missed if another thread is preempted inside its handler for that whole time.

**Test:** `TestPutStoresNoInputThatASignalHasTruncated`.
