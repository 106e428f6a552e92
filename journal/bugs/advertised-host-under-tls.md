# Under TLS, a member advertised an address that its certificate lacked

**Found by** a run of the deployment files in a virtual machine.

**Symptom.** Members that listened on host names advertised the IP addresses of those names. The Python client compares the host
with the certificate, which had only the name, so it could use no learned member.

**Cause.** The advertised host came from the listener's socket.

**Fix.** Under TLS a member advertises the host as it was configured. Without TLS it keeps the IP address, because clients then
follow only loopback addresses.

**Test.** `TestAdvertisedAddressFollowsFromTheListener` in `internal/server`.
