# connectors-8: `export` left wrong content behind a symbolic link

**Found by:** the tester `connectors`.

**Symptom:** With a link `a -> b` in the directory, `a` counted as unchanged and then had the new content of `b`. A link to a
directory could give two files one name.

**Cause:** The comparison and the writes followed links that stay inside the directory.

**Fix:** A link with a file's name is replaced. The files below a link with a directory's name are reported, with exit code 1. In
the same code, an ephemeral file at PATH itself no longer fails the export.

**Test:** `TestExportFollowsNoSymbolicLink` and `TestExportSkipsAnEphemeralFileAtItsOwnPath`.
