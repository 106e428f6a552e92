# damaged-primary: a damaged and a diverged voter pass the role between them

**Open.** One of 8,000 seeds found it. The cell kept committing and gave no wrong answer, but two voters never became ready.

```sh
go test ./internal/testing/sim -run TestTreeSeeds -sim.first 42679 -sim.count 1 -sim.trace   # at commit 2192c2b5
```

Of five voters, A and C need a snapshot, E has a damaged record, B has a diverged state, and D is intact. E is the primary, and its snapshots do
not install. After a second the role passes to B, which steps down within 5 ms because D and E report another checksum. E then wins the election again. D never
becomes the primary, so A and C get no snapshot from an intact state.

No gateway takes part. The rules that choose the next primary are those of `65b3af6`, but the schedule has not been repeated on that release, and the
README's remedy has not been tried on it.
