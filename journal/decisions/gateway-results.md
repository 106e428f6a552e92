# Where a gateway gets a mutation's result

**Options.** The primary sends each result back, or the gateway takes it from its own replica, which applies the same entry.

**Choice.** The local apply. It needs no result messages, and a write that committed just before a crash is answered
without a resend. The cost is that the gateway's own fsync and apply are on the request's path. A gateway whose replica
is recovering, or more than 400 ms behind, therefore relays whole requests to the primary's gateway and tells its
clients, which move to their standby connections.

**Resends.** A plain timer would double the load of a primary that is merely slow. The router resends on a change of
primary or connection, and otherwise only a request that a later one has overtaken, or everything if answers have stopped.

**Requests without an ID** get the gateway's nonce, a number and an expiry on the lease clock. A copy that arrives after
the expiry is not executed, so the result can be dropped then without any session.
