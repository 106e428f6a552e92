# Old handshake rejections failed calls

**Found by** the tester `goclient`.

**Symptom.** A minute after a certificate had been repaired, the loss of both connections failed calls, watchers and elections with `ErrUnauthenticated`.

**Cause.** The client counted the last dial error of each endpoint, and had not dialed three of five since.

**Fix.** The loss of the last connection clears all dial errors.

**Test.** `TestRejectionsFromBeforeAWorkingConnectionFailNoCall`.
