# waits-2: `mirror` deleted a user's files in `configmap`

**Who found it.** `waits`, in the fix of commands-5.

**How it showed.** In the directory of a `1753e31` mirror, a user's `configmap` with a link `..data` lost its other files.

**Cause.** Any entry of that name counted as the mirror's.

**Fix.** A link with another target makes the directory foreign again, so `mirror` refuses it.

**Test.** `TestMirrorRepairsItsDataLinkAtStart` in `internal/cli`.
