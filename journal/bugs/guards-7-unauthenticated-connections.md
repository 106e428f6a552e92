# guards-7: connections without a certificate kept their slots

**Who found it.** `guards`.

**How it showed.** 50 connections that requested `/livez` every 35 s locked out all clients of a replica with `--max-connections 50`.

**Cause.** The setup deadline ended at the first request, with or without a certificate.

**Fix.** Such a connection ends after its first request, or 10 s after its handshake. A health probe without a certificate now makes
one handshake for each check.

**Test.** `TestConnectionWithoutACertificateIsClosed` in `internal/server/frontend`.
