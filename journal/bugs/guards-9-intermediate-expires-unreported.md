# guards-9: an intermediate CA expired without a warning

**Who found it.** `guards`.

**How it showed.** The cell stopped with no condition when an intermediate expired before the leaf.

**Cause.** The condition and the metric read only the leaf.

**Fix.** Both use the first expiry in the verified chain, root included.

**Test.** `TestCredentialsExpireWithTheirIntermediate` in `internal/network/pki`.
