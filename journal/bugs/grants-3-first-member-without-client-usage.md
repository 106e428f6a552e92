# grants-3: the first member of a grown cell started without `clientAuth`

**Who found it.** The tester `grants`.

**How it showed.** A cell grew from one member to three. The first restarted with a certificate that had only `serverAuth`, and as the primary it could
send no snapshot to an emptied replica. `status` did not name the certificate.

**Cause.** An exception to [tenants-1](tenants-1-certificate-without-client-usage.md) let a sole member keep such a certificate across the upgrade.
It took a `--peers` with one name for a sole member.

**Fix.** The exception is removed. `3a6293b` already documented that a replica needs both usages, and any cell can grow.

**Cost.** A sole voter with such a certificate does not start until it is replaced. The error and the changelog say so.

**Test.** `TestReplicaCertificateNeedsBothKeyUsages` in `internal/network/pki` covers the one rule that remains.
`TestReplicaThatIsItsOnlyPeerNeedsTheKeyUsageClientAuth` in `internal/cli` fails if the exception is restored.
