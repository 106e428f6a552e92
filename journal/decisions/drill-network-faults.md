# How the drill injects network faults

## Problem

A partition or a silent stop must reach peers and clients as silence. A replica treats EOF from the primary's companion
process as a crash hint, so a fault that leaks one reset would measure the fast path of `kill` under the name `silent`. The
drill must also run without root. But timed runs aim at a p99 of a few milliseconds on 4-core machines, and must treat etcd
and ZooKeeper alike.

## Options

| Option | Result |
|---|---|
| A fault switch inside the server | Rejected unbuilt: the production binary would contain it, and it cannot partition etcd or ZooKeeper |
| SIGSTOP in place of a silent stop | Rejected unbuilt: the kernel keeps acknowledging data and accepting connections, and the companion stays alive |
| One proxy listener for each pair of replicas | Rejected unbuilt: the membership is replicated state, so all replicas know a peer under one address |
| A proxy in front of each replica, which reads the source from the preamble | Built; the default |
| nftables rules on each replica's machine | Built; selected by the inventory |

The runner reads the whole script first and intercepts only what has faults: nothing for `kill`, `term` and `pause`, only
peer connections for a plain `partition`. The cost of the proxy's extra hop was not measured, because the development
machine had a load average of 30 to 220 throughout.

## Details that mattered

- The proxy withholds data and EOF instead of discarding them. Discarding bytes of a stream produces corrupt frames, which
  TCP never shows; late delivery after `heal` is what retransmission does.
- A connection attempt that its source abandons during a partition is never forwarded. Otherwise every redial would reach
  the replica at `heal`, as a storm that no real network produces.
- Each proxy is a process. 6,000 workers with two connections each need 24,000 proxy descriptors, above the limit of 20,000.
- nftables drops packets between replicas at the receiver. A drop in the sender's output hook is reported to its TCP stack
  as a local failure, not as loss.
- The table has the owner flag, so the kernel deletes it even after SIGKILL. `google/nftables` v0.3.0 ignores
  `Table.Flags`, so the agent sends that one netlink message itself.
- A one-way fault affects the connections that one side dialed and spares the acknowledgements of the others. Dropping
  every packet in one direction stalls TCP in both, which would test nothing that a full partition does not.
- An agent refuses nftables if its source address differs from the inventory's, since the rules would match nothing.

## Evidence that both are silent

`failover.drill` has six silent faults among its ten. The median detection time was 156 ms through the proxy and 151 ms
with nftables (30 agents in network namespaces), against a silence timeout of 150 ms.
