# known-10: variables removed a fence or kept an override on

**Found by:** the list of known bugs.

**Symptom:** With empty `LOCKCELL_LOCK` and `LOCKCELL_SEQUENCER`, writes were unfenced. `--confirm-copied-data` and
`--confirm-disputed-state` had variables, with which they applied to every later start.

**Cause:** An empty variable counted as unset, and every flag of `serve` had one.

**Fix:** Either empty variable is an error; a script that means to write unfenced unsets both. The two overrides exist only on the
command line.

**Test:** `TestEmptyFenceVariablesAreAnError` and `TestOneTimeOverridesHaveNoVariable`.
