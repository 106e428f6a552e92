# Needless elections, and the cost of an idle cell

The counts here are from the simulator (`detector_test.go`). CPU and device writes were not measured when this was written.

## Elections without a fault

**Problem.** Two of three fault-free runs at full load had an election. Healthy primaries have stalled for 133 ms, and a primary that
falls silent every 3 s must be replaced after about 60 ms. No single timeout does both, and the adaptive one learns only from a stall
that it has survived.

| Option | Result |
|---|---|
| A larger factor on the longest recent gap | Stalls are heavy-tailed, so the first long one has no precursor |
| Heartbeats from the companion process | It stalls with its machine, and would hide a paused replica |
| Any frame as a sign of life | A replica that has stepped down still sends checksums and read confirmations, and would prevent its own replacement. Appends and heartbeats count, and one follows every request within 5 ms |
| A timeout of 1% of the time since a primary was last replaced for its silence, between one and three times the setting | Chosen |

**The price** is that the first silent failure after 18 quiet seconds takes 180 ms to detect instead of 60, which is the usual case in
production. Repeated ones take 60 ms. Crashes are reported by their connections, and neither wait for the timeout nor shorten it.
`--max-silence-timeout=0` gives a fixed timeout.

## Heartbeats

An idle backup woke 200 times a second for heartbeats, 200 times for its own tick and 40 times for the router's. The heartbeat interval
now equals the time since the last request, between 5 and 50 ms. Each heartbeat announces the next, and the silence counts from then, so
the tolerance of stalls does not shrink. A backup ticks only once a heartbeat is late. Sleeping until the silence timeout was rejected:
after a stall of the whole machine, it could not tell its own pause from the primary's silence.

An idle cell sends about 20 heartbeats a second to each backup, and detects a silent primary up to 45 ms later.

## Log writes

1,000 idle clients renew 250 times a second, and each renewal had its own entry and sync. A renewal can now be marked as deferrable.
Such renewals cause at most one entry in 100 ms, the period of the lease clock's stamps, which they replace. An idle fleet
thus writes 10 entries a second, until one would exceed 32 KiB. The Go client marks its renewals.

| Option | Why not |
|---|---|
| Defer every renewal | A program that renews 200 sessions in sequence would lose them, and released clients take latency for congestion |
| Clients renew at common instants | Bursts on a loaded cell's links, and it needs synchronized clocks |
| Stamp less often | The time since the last stamp is lost at each failover, and expiry and lock-delays would be that much later |
