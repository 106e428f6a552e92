# A gateway certificate has no vote and no operator's authority

**Problem.** Each gateway needed a replica certificate with its own name. That prevents autoscaling, and gives the machines that face the
clients a key that is an operator's and can send any consensus message.

**Decision.** A certificate with the role `gateway` proves no name, so all gateways can share it. A member with one is *restricted*. The first
member with a replica certificate on the way to the primary passes only its subscriptions, read-index requests and checked commands.

| Option for the commands | Result |
|---|---|
| The first voter appends a field to the encoded batch, and the state machine honors it | Not built. A batch that ends inside a field swallows the appended bytes. A batch that does not decode, or a request that is invalid, would also stop every member at that entry |
| The primary decodes every batch | Not built, because it adds work to the primary |
| The parent decodes, validates and encodes the batch again | Chosen. It changes no state format. `BenchmarkFilter` measures 0.8 µs for a write of 100 bytes on a busy machine. At that cost, 78,000 commands a second take 0.06 cores over all backups |

- **A restricted gateway is never the parent of an unrestricted one,** nor the source of its snapshot. Otherwise an operator's write through a
  gateway with a replica certificate would fail whenever the tree changed, and a less trusted process would supply its state.
- **Its connection never shares a link with a voter.** It can claim any name and address, and the newest connection of a link gets the
  messages. Refusing the voters' names would have depended on a membership that is unknown at the start and changes later.
- **Its gateway nonces have the top bit set.** Results are matched to calls by nonce and token, and a gateway reads the voters' nonces in the
  log. It could otherwise have supplied the result of an operator's call on a voter.
- **The parent checks the admin permission of a membership change,** which until now only the client's gateway did.
- **Members omit restricted gateways from an operator's directory.** A rule in the clients was the alternative, but a Python client with an
  `ssl_context` does not know its own role.

A restricted gateway refuses an operator's change itself too. The voter's error reaches only the voter's child, and a relay would drop it.
