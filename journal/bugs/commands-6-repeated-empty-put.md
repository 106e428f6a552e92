# commands-6: the repeat of an empty `put --request-id` denied its effect

**Found by:** the tester `commands`.

**Symptom:** After another client had filled the file, the repeat exited with code 2 and said that the file was not replaced.

**Cause:** The command refused after reading the size, and never asked for the stored result.

**Fix:** It asks first, with the optional guard field `only_replays`, under which the request is never executed and stores
nothing. An ordinary guard would have stored the refusal, so that the ID failed once the input was corrected. A state before
format 5 ignores guards and would erase the file, so a transaction without operations first checks that they apply. Such a cell
still gives the old answer.

**Test:** `TestRepeatedEmptyPutReturnsTheFirstResult`.
