# damaged-primary: a damaged and a diverged voter pass the role between them

**Open.** One of 8,000 seeds found it. The cell kept committing and gave no wrong answer, but two voters never became ready.

```sh
go test ./internal/testing/sim -run TestTreeSeeds -sim.first 42679 -sim.count 1 -sim.trace   # at commit 2192c2b5
```

Of five voters, A and C need a snapshot, E has a damaged record, B has a diverged state, and D is intact. E is the primary, and its snapshots do
not install. After a second the role passes to B, which steps down within 5 ms because D and E report another checksum. E then wins the election again. D never
becomes the primary, so A and C get no snapshot from an intact state.

Two of 6,000 further seeds, 64076 and 65007 at commit `47b1ef7c`, also ended with voters that were not ready. Both have a voter with a diverged state, and are not diagnosed.
In the first, two of five voters have diverged, each new primary steps down within 5 ms, and the cell has none. In the second, the primary of three voters has
diverged, and the voter that could decide the dispute never installs a snapshot. They may be cases of known-20, in which the simulated operator does not act.

No gateway takes part. The rules that choose the next primary are those of `65b3af6`, but the schedule has not been repeated on that release, and the
README's remedy has not been tried on it.
