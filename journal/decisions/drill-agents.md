# One runner for one machine and for many

## Problem

A script must behave alike on a laptop and on 1,000 machines, an agent must not become a remote shell, and the checker
compares times from different machines.

## Decisions

- **One code path.** A local run starts an agent inside the runner and calls it through a pipe. Only the clock samples and
  the copying of results are skipped. The first run with 30 agents needed no change to the agent.
- **`net/rpc` with typed method names**, also between an agent and its worker and proxy processes. gRPC would have added a
  large dependency to the product binary for 16 calls.
- **A shared token instead of the cell's CA.** Both sides derive one Ed25519 key from it and pin that key in TLS 1.3.
  Certificates have validity periods, and drills step wall clocks.
- **The runner polls the status of replicas**, and asks again whenever a step needs the primary. Pushed status was the first
  plan, but `waithealthy` right after `revivenode` could then see the status of the previous process. The primary reports
  its own election times, so the 40 ms interval limits only the resolution of restart times. A primary that lasts less than
  one interval can be missed.
- **No common start time for tasks.** A process that received it late would count the delay as latency of the cell.
- **Ports stay reserved** by a bound socket while a replica is down. Otherwise one of thousands of outgoing connections can
  take an ephemeral port before the restart.

## Clock offsets

A round trip bounds the offset whatever the asymmetry of the network. The best sample at the start alone ignores drift,
which at 50 ppm is 30 ms in ten minutes. The envelope of all raw samples is as wide as the slowest round trip on a saturated
machine. The runner therefore samples every second, narrows each sample by its neighbors under a drift bound of 500 ppm, and
reports the envelope. With 30 agents in time namespaces up to 30,000 s apart, the uncertainty was 4.6 ms on an 8-core machine
with a load average of 220.

## What failed

That run failed its verdict: the cell served almost nothing for 40 s and 1,328 sessions entered jeopardy, and a replica
refused TLS handshakes with only 210 clients. CPU starvation was the trigger, but it exposed two product faults. Clients
replaced connections that were slow rather than dead after a fixed 3 s and resent everything, and the gateway's limit on
concurrent handshakes shrank its throughput as scheduling delay grew. Both were fixed. The same run passed at a load average
of 76 before those fixes.
