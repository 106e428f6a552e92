# The cost of the checker


| Generated history | Records | Wall time | Peak memory |
|---|---|---|---|
| `20M`: 20 million operations and 1 million files | 24.2 million | 15 s | 980 MB |
| `20M-hot`: 20 million operations on one file and one lock, 1,000 history files | 22.8 million | 15 s | 780 MB |

Each row is one run of `lockcell drill check` on an 8-core AMD EPYC VM, recorded in commit `e7092b7`. The check
uses all cores, except for the replay of a single path. Memory also grows with the number of sessions and watches, and
by 24 bytes per commit. To repeat a row:

```sh
go test ./internal/drill/checker -run NONE -bench 'Check/20M-hot' -benchtime 1x -history-dir DIR
time lockcell drill check DIR
```
