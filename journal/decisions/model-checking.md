# Model checking of the additions to Raft

**Problem.** Admission, cold start and the two lease mechanisms were reasoned but untested, and their failures need
schedules that no drill produces. `model/README.md` has the models.

**Two flaws** surfaced while the code was being translated into a model. Spin reproduces each when its rule is removed.

1. A recovering replica voted after 500 ms with one voter absent, even if the other three were caught up. C acknowledges W
   to A and is rolled back while A is paused. C hears that B lacks W and votes for D. A resumes, B acknowledges W, and A
   commits it on A, B and C's forgotten acknowledgement. D wins with C and E. That is two faults in five. A forgotten vote
   likewise gives two primaries in one term. Hence `DEFER_TO_CAUGHT_UP`.
2. Nothing bound a vote to the start of its candidate. Voter and candidate both roll back and are admitted, the candidate
   campaigns for the same term again, and the delayed vote elects it without a committed entry. Hence `VOTE_NONCE`.

**A wrong assumption.** The design put the limit of the fault model at a rollback while every other copy of an entry is
unreachable. In flaw 1, B is reachable: it only receives the entry after reporting its position. If B has restarted too,
the cold start is necessary and the schedule still applies (`cold-start-three-faults`). Requiring every voter for a cold
start would close it, at the price of no service after a power loss that destroys one machine.

**Removing rules checks the model.** The first admission model verified while it never admitted anybody, because one
assignment was missing. Checks that should have failed passed, which exposed it.

**Size.** Five replicas with 3 entries, 2 campaigns and 2 rollbacks did not finish in 100 s on a busy machine. Fixing which
replica plays which role, and the highest term, brought that to 1 million states. The unrestricted checks use three replicas.
