# tenants-6: `mirror` deleted the files of a user's copied `configmap`

**Who found it.** The tester `tenants`, in the fix of commands-5.

**How it showed.** In the directory of a `1753e31` mirror, a `cp -rL` copy of a Kubernetes volume lost its files.

**Cause.** A directory named `..data` identified all of `configmap` as the mirror's.

**Fix.** Without an intact link, every other entry must be a link into `..data`, or `mirror` refuses the directory. If `current` is a
directory too, the whole mirror was copied that way, and `configmap` is renamed and kept.

**Test.** `TestMirrorDeletesNoFileOfACopiedConfigMap`.
