# guards-6: an unusable certificate was reloaded

**Who found it.** `guards`.

**How it showed.** After a rotation to a truncated chain, or to a client's certificate, no client could connect.

**Cause.** `tls.X509KeyPair` ignores a damaged last block, and the role was checked only at the start.

**Fix.** A reload parses the whole chain, and checks a changed certificate of a replica as its peers would. An unchanged one is not
checked, so that a CA can always be removed.

**Test.** `TestReplicaKeepsItsCertificateIfPeersWouldRefuseTheNext` in `internal/network/pki`.
