# Which mechanisms of the pure request path are needed

**Problem.** The [rebuild](design-review.md#second-review-the-rebuilt-request-path) kept most of its tuning constants, and no mechanism had been
run again without. Each row below was disabled by itself, against the tests of its package and the client's tests on virtual time.

**Result.** `gateway`, `node`, `router`, `clientcore` and the driver went from 86 constants to 75, and lost only about 40 lines, because
[pacing](self-clocked-clients.md) added some. That is far from half. What remains is needed by a scenario, or is a limit on memory or input.

## Removed

| Mechanism | Without it |
|---|---|
| `read_cost_bytes`, and with it a credit for each client | 144 instead of 147 large reads of a possible 150; a small write beside them takes 170-190 ms instead of 150 |
| The send interval's floor, step limit and wait; slower rounds; the backoff of outage notices; the urgent push | Replaced by [pacing in the client](self-clocked-clients.md) |
| The router's tick | It checks its timeouts in each round |
| Separate step budgets for open reads, mirrors and pushes | One of 768 |
| The retention of an endpoint's failure | The fleet's statistics are identical |
| The doubling stagger of dials | 1,560 handshakes instead of 1,507 after all connections are lost |
| A dial for an unusable standby; the rule for alternating faults; a backup's own silence timeout | No test fails |

Removing those dial rules made `TestSlowGatewaysCauseFewHandshakes` fail in 3% of its runs, and showed that it had failed in 0.3% with them. An idle
connection to a slow gateway looks healthy, so the pool closed the others. A late reply now restarts their retention: no failure in 1,643 runs.

## Kept

| Mechanism | Fails without it |
|---|---|
| Hedging all calls of a silent connection | `TestSilentGatewayCostsOneHedgeDelayAndIsReplaced` |
| A later dial for a replacement | `TestClientsReturnToRestartedBackups` |
| No third connection in an overload; the retry budget | `TestOverloadCausesFewRetriesAndNoHandshakes`: 120 handshakes; 86,740 retries instead of 7,969 |
| Retention of extra connections | `TestSlowGatewaysCauseFewHandshakes` |
| The minimum window | `TestHedgesStayWithinTheBudgetUnderOverload`; replies of 900 ms give a p99 of 9.2 s |
| The probe at a stall | `TestGatewayThatFallsSilentAfterAProbeIsDetectedAtTheStall` |
| A renewal's own stall delay, and its exemption from the budget | `TestRenewalIsHedgedWithinASecondAfterAnOverload`: a lease age of 6.1 s and 8.0 s instead of 5.1 |
| An early dial when all gateways stall | `TestIdleClientsLeaveTwoStalledGatewaysWithinTheirLease`: 28 s without a renewal |
| The backoff of each endpoint | `TestGatewaysThatResetEveryConnectionAreDialedWithBackoff`: 200 handshakes a second from one client |
| The timeout of waiting reads | `TestStalledReadersStayWithinTheMemoryAndReleaseTheirCredit` |
| Small batches of listings; the count of a lock's claims | `TestListingsRunInFewTasksAndInTurn`; `TestReadsOfALargeLockRunAsListings` |
| The backlog target; bulk mutations | `TestBacklogOfManyClientsStaysFarBelowTheLimit`; `TestHTTPRequestsOfOneAccountShareTheirCreditExceptRenewals` |

The four rows from the probe to the backoff failed no test until theirs were written, so a passing ablation is weak evidence. These passed
too, and stay by reasoning alone:

| Mechanism | Reason |
|---|---|
| The router's resend after 2.5 s | The short simulations pass without it. But a primary can drop a relayed request without a change of view, and an HTTP client would then wait 10 s for an unknown outcome |
| The 2 s limit of the stall delay | After slow replies, the stall is what probes a gateway. It would take 6 s |
| Streams that wait for the shared memory; the history loader's wait for due watches | They bound the memory of many watchers, and the [passes over the history](gateway-credit.md#the-first-overload) |

The router's lanes were not disabled: `router_test.go` has the starvation that each prevents, and `BenchmarkBursts` that of small writes.
