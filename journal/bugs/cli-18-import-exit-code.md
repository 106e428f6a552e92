# cli-18: invalid `import` input exited with code 1

**Found by:** the tester `cli`.

**Symptom:** An oversized file, a symbolic link or an invalid name gave code 1 instead of 2.

**Cause:** Those errors had no type.

**Fix:** They are an `InvalidFileError`, which gives code 2. So does a DIRECTORY that is a file.

**Test:** `TestInvalidTreeImportsNothing`, which had expected code 1.
