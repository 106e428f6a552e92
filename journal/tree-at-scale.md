# The tree on separate machines

## Questions

On one machine the members share their cores with the generator, and have no links and no steal. Only separate machines can answer these:

1. At ten times the rates, is the tree with pacing and the budget slower than `65b3af6` when the two alternate?
2. What does each later change gain there: shedding, cheaper apply, balanced parents, fewer packets?
3. Does a fleet of 100,000 workers keep its sessions with the new dial scheduler?
4. What is the p99 of the reference load from 240 machines?
