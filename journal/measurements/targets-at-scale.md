# The targets on separate machines

## Questions

One 32-core machine cannot answer these, because its members share their cores with the generator and have no links:

1. How does lockcell compare with tuned etcd on the same machines, under kills, with a slow member, with 1% loss and across regions?
2. Does the reference load from 1,000 machines pass kills, partitions and pauses?
3. Does the cell scale from ten gateways at ten times the rates to twenty at twenty times?
4. What do the last changes to the CPU cost, overload and the lease clock gain at full size, beside `65b3af6` and the floor?
