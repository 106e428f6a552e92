# Gateways and packet counts in the drill

**Problem.** Gateway-only members remove the limit that a voter's link sets, but no drill could start them, and no report showed a member's packets.

They are targets of the existing steps, not a second set of steps. Every member that a script ever starts gets its addresses at `startnodes`, because
the packet filters need them all. The checker leaves them out when it decides whether a majority existed.

| Source of packet counts | Use |
|---|---|
| The interface counters of the machine | Not used: a tunnel or bridge counts a packet twice |
| The TCP counters of the machine | For a member with its own machine. They cost nothing, and include failed handshakes |
| `tcp_info` of the member's sockets, through `sock_diag` | On a shared machine. A scan visits every socket of the machine, so the drill waits 100 times its duration before the next |
