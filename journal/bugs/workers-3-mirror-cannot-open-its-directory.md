# workers-3: `mirror` did not start on its directory without read or search permission

**Who found it.** The tester `workers`.

**How it showed.** After `chmod 600 DIRECTORY`, every start of a mirror without root privileges failed with "permission denied".

**Cause.** The permissions were restored through the open directory, and opening it needs them.

**Fix.** `Open` first restores the owner's read and search permissions by path.

**Test.** `TestMirrorStartsOnADirectoryWithoutReadOrSearchPermission` in `internal/cli`.
