# seed-330010660: the simulation failed a shard in its documented backoff

**Who found it.** That seed of `TestSeeds`, one of 20,000 new ones.

**How it showed.** `shard without an owner`: one shard of seven had no owner 8 s after two healthy workers had joined.

**Cause.** The check was wrong. The shard was blamed, and its retry had failed just before, so it had the documented backoff of 10 s.

**Fix.** A shard whose backoff outlasts the 8 s must be served 1 s after that backoff. Every other shard keeps the 8 s. The tester
`reviewer` found the exemption right but unbounded, so it ends after the longest documented backoff. The product is unchanged.

**Test.** `go test ./internal/testing/sim -run TestSeeds -sim.trace -sim.first 330010660` fails at `72fb83b`, and passes with this change alone.
