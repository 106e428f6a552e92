# tenants-1: a replica loaded a certificate without `clientAuth`

**Who found it.** `tenants`.

**How it showed.** After a renewal with a plain server profile the cell looked healthy, but no new peer connection could be made.
It stopped serving once a majority had restarted.

**Cause.** The check of guards-6 verified the chain only as a dialing peer does. An accepting peer also requires `clientAuth`.

**Fix.** The start and each reload verify the chain for both key usages.

**Test.** `TestReplicaCertificateNeedsBothKeyUsages` in `internal/network/pki`.
