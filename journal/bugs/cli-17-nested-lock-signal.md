# cli-17: nested `lock` commands delivered one signal twice

**Found by:** the tester `cli`.

**Symptom:** One SIGTERM to the outer `lockcell` reached COMMAND twice in about one of seven attempts.

**Cause:** The outer supervisor signals parents first. The inner holder could read its detector before that had the signal, took
the signal for one to itself alone, and forwarded it.

**Fix:** The supervisor signals the detectors first. Signalling all children first would also work, but a shell could then start
its next command before it has the signal.

**Test:** `TestNestedCommandGetsEachSignalOnce`.
