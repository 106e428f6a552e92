# libraries-4: a write lost its guard when the client replaced its internal session

**Who found it.** The tester `libraries`.

**How it showed.** `import --atomic --prune` was cut off for 20 s just after it had created its session, while another client created a file below the path.
The import was committed beside that file.

**Cause.** If the internal session has expired and no copy was executed, the Go client repeats the request under a new ID. It copied only the operation, and not
the newer field `file_guard`.

**Fix.** It copies the guard. No other code of the product rebuilds a mutation from its operation.

**Test.** `TestFileGuardAppliesInTheNextInternalSession` in `client`.
