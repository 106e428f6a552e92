# balancers-1: clients left a healthy cell for an unrelated one behind their load balancer

**Who found it.** `balancers`. It is a regression of ec63ba8, and in no release.

**How it showed.** All members advertised a load balancer, whose pool also had a replica of an unrelated 3a6293b cell. During a rolling
restart, Go and Python clients moved to that cell. In two runs, 78 and 76 acknowledged writes were missing from their own.

**Cause.** The fix of [clients-4](clients-4-restore-of-an-earlier-release.md) accepted a cell without lineage IDs as a successor if it
advertised the addresses of a majority of the voters. An advertised address does not prove that the voter has stopped.

**Fix.** The rule is removed from both clients. Counting only addresses that one member advertises would pass the tester's case, but not a
cell with one voter, nor two cells that advertise the same private addresses, which the client cannot reach.

**Cost.** clients-4 is open again: clients need a restart after a restore of or by 3a6293b.

**Test.** `TestClientRejectsAnUnrelatedCellThatAdvertisesTheSameAddresses` in `internal/clientcore`, and
`test_equal_advertised_addresses_do_not_make_a_successor` in Python, have all three cases.
