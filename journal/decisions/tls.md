# TLS: key exchange, identity, reloading and handshake admission

## Key exchange

A reconnect storm is thousands of mutual handshakes on replicas that must keep their heartbeats on time.
`BenchmarkHandshake` in `internal/network/pki`, user CPU time of both sides together, three alternating runs of 1,000 handshakes.
The machine was heavily shared, hence the spread.

| Group | Full, ms | Resumed, ms |
|---|---|---|
| X25519MLKEM768 (Go's default) | 1.43, 1.15, 2.00 | 1.48, 0.93, 1.03 |
| X25519 | 0.88, 1.00, 0.88 | 1.08, 1.08, 0.54 |
| P-256 | 0.62, 0.60, 1.20 | 1.03, 0.50, 0.41 |

The first guess was X25519. P-256 was cheaper in five of six rounds, so lockcell's dialers offer it. Servers also accept
X25519, which other clients offer first. The price is no protection of recorded traffic against a future quantum computer.
Resumption saves a third at best, because TLS 1.3 in Go always repeats the key exchange, and a restarted replica has lost its
ticket keys. It does not replace the standby connection.

## Identity and reloading

`tls.Config.RootCAs` cannot change in a shared client configuration, so dialers verify in `VerifyConnection`: chain, role,
and for peers the name. They ignore the address, which can change while the replica stays the same. Servers use the built-in
verification through `GetConfigForClient`. The source of Go 1.26 checks a resumed session against the current `ClientCAs`;
`TestSessionsDoNotOutliveTheirAuthorityOrCertificate` pins that.

Rejecting only new connections would leave a leaked key in use for as long as its connection lasts, so client, HTTP and
peer connections are checked again while open. `x509.CertPool.AppendCertsFromPEM` skips a truncated block, which with that
check would let a half-written bundle disconnect a cell. The bundle parser is therefore strict.

## Admission

A semaphore around the whole handshake was rejected without a trial: a few silent clients hold every slot, and at an 80 ms
round trip one slot completes 12 handshakes a second.

The first version held a slot only between one socket read and the next, with one slot per four cores. It passed the
reconnect storm test, and failed in a drill on a starved machine (load average 220 on 8 cores): a restarted replica dropped
handshakes after 2 s in the queue with only 210 clients. Each handshake needed three handoffs in series, so the throughput
followed the scheduling delay and not the 0.4 ms of work. A token bucket of 500 starts per core and second replaced it. It
has no handoff and no socket wrapper. Its weakness is the constant: a slower processor spends a larger share on a storm.
