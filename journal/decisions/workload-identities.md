# Workload identities

**Problem.** A SPIFFE certificate has no common name, and was refused. Adding its issuer to `--tls-ca` would also have let that issuer create operators and replicas,
because a role is only an organizational unit.

**Decision.** Without a common name, the only URI name is the principal. A certificate with several is refused, because their order would otherwise decide its permissions.
`--tls-client-ca` adds roots for the client and HTTP ports.

A certificate of such a root that claims a role is refused in the handshake. The alternative was to accept it as a client. Then the role would depend on the chain in every place
that reads it, also in the Go client, which decides from its own certificate whether it is an operator. A refusal keeps one rule: an accepted certificate has the role that it names.

The check is the one that already evicts connections whose CA was removed, and it also runs for a resumed session. A CA that moves from `--tls-ca` to `--tls-client-ca` thus loses its
connected operators.
