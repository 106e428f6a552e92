# Client hedging: probe first

## Problem

A late reply has two causes that need opposite reactions. If the gateway is silent, a copy on the standby helps. If the cell is
electing a primary, the gateway resends by itself, and a copy only enlarges the new primary's backlog. Clients keep their active
connection off the primary, so the second cause is the common one. Latency alone cannot tell them apart, and a client with 3.4
requests a second sees too few failovers to learn from useless hedges.

## Options

Measured once each on virtual time (`internal/testing/clienttest`: real gateways and state machine, no network latency): 200 clients at
3.4 reads a second for 30 s, about 20,600 reads, one fault every 3 s. The alternatives were one-line edits of `clientpool`.

| Policy | Hedges / delayed reads, 50 ms failover | 100 ms failover | p99, one gateway silent for 1 s |
|---|---|---|---|
| No hedging (`DisableHedging`) | 0 / 356 | 0 / 630 | 933 ms |
| Hedge after 25 ms | 176 / 326 | 519 / 676 | 25 ms |
| Hedge after 300 ms | 0 / 344 | 0 / 676 | 300 ms |
| Ping after 25 ms, hedge if it is unanswered for 25 ms | 0 / 353 | 0 / 672 | 50 ms |

## Choice

The probe. A gateway answers a ping without a primary, so the ping separates the two causes. It added 164 pings in the run with
50 ms failovers and 470 with 100 ms, none of which reaches the primary; a busy client sends one for all its requests. A 20 ms
failover caused none. The price is 25 ms more behind a silent gateway.

A gateway that answers pings but no requests (a stalled disk, a one-way link) is hedged after 12 probe delays.

## Details

- The budget may go into debt. All requests of a silent connection are hedged together if there was credit for one, and later
  completions repay that at 10%. A plain token bucket would need a burst as large as the deepest pipeline.
- Latency samples are limited to the current probe delay. Otherwise one slow failover would raise the delay for the next fault.
- Watches and lock waits move after a random delay of about an eighth of their age, at most 150 ms (1.05 s from a healthy
  primary). A contended acquire therefore moves almost at once, and thousands of idle standbys do not.
