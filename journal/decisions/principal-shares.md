# A share for each principal

## Problem

Credit is fair between connections. One principal with 400 connections therefore gets 400 shares, and with one request on each of
6,000 connections credit never applies at all. Everything admitted enters the log, and another team's request waits behind it, on
whichever gateway it arrives.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Credit divided by principal | A connection may always send one request |
| Round robin in the router's queue | The delay is behind that queue: a gateway may have 1 MiB, about 3,000 writes, in the log |
| Shrink the largest principal's window until the others are fast | The largest principal is normally the fleet for which the cell exists, and its ordinary load already raises the latency tenfold over an idle cell's. A monitoring script would throttle it |
| Limit a principal only while another is active | Every gateway would have to know of that activity, and the first request of an occasional client would be unprotected |
| **A fixed window of started requests, if the access rules admit several principals** | Chosen. It needs no controller and no message, and a cell with one principal is unchanged |

The window is in the gateway and not in the router, so that it covers reads too. Three details:

- Connections take turns within a principal. One queue would have undone the protection of a small writer against a bulk import.
- A read gives its share up when it waits for memory. Otherwise one client that does not read its socket stops its whole team.
- A fixed window would allow only 1,600 writes a second at 160 ms. It grows with the smallest latency ever seen. A mean or a recent
  minimum includes the queue that the window permits, and would grow without bound under a steady flood.

A principal with few requests also keeps a large credit window, which the flood's many connections would otherwise shrink.

## Result

The simulator ran five replicas with 1 ms links, 2 ms syncs and 10 µs for each command or read. One principal kept 25 requests in
flight on each of 400 connections for 500 ms, and another sent 2,000 a second, with a usual p99 of 9.6 ms. Seed 1:

| Flood | The other's p99, without and with shares | Requests of the flood, without and with |
|---|---|---|
| Writes | 201 ms, 15.7 ms | 47,463, 42,325 |
| Reads | 27.2 ms, 9.7 ms | 197,716, 197,673 |

The added delay is the work of one window on every gateway. It is a fixed amount and not a ratio: it grows with the number of gateways,
and can more than double the p99 of an otherwise idle cell on one fast machine. Closes have no share, so a mass shutdown still delays others.
