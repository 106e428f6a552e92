# tenants-1: a replica loaded a certificate without `clientAuth`

**Who found it.** `tenants`.

**How it showed.** After a renewal with a plain server profile the cell looked healthy, but no new peer connection could be made.
It stopped serving once a majority had restarted.

**Cause.** The check of guards-6 verified the chain only as a dialing peer does. An accepting peer also requires `clientAuth`.

**Fix.** The start and each reload verify the chain for both key usages.

That first version also stopped a sole voter, which dials nobody and had run on `3a6293b` with such a certificate. A replica whose `--peers` names only
itself therefore needs no `clientAuth`. Its cell can have grown since the start, so a reload still refuses to lose that usage.

**Test.** `TestReplicaCertificateNeedsBothKeyUsages` and `TestSoleMemberNeedsNoClientUsageAndNeverLosesIt` in `internal/network/pki`.
