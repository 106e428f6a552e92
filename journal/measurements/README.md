# Measurements

Each entry records a series of runs: the question, the machines, the results and where the time went.
[Performance](../../docs/performance.md) has the current figures.

- [four-and-ten-times-the-rates](four-and-ten-times-the-rates.md): Why both loads miss their targets, and a power loss of the file store.
- [baseline](baseline.md): The first version that passed the full-size drill.
- [peer-comparison](peer-comparison.md): The method of the comparison with etcd and ZooKeeper.
- [benchmark-series](benchmark-series.md): Two series of that comparison, and which one the manual shows.
- [real-machines](real-machines.md): Power loss, slow disks and clock steps on five machines.
- [baseline-at-scale](baseline-at-scale.md): Where the time goes in `65b3af6` on many machines.
- [tree-at-scale](tree-at-scale.md): Where the time goes with the tree, shedding and the dial scheduler, on separate machines.
- [targets-at-scale](targets-at-scale.md): Every target beside `65b3af6`, the floor and etcd, where the time goes, and what stands in the way.
- [earlier-releases](earlier-releases.md): The figures of earlier commits, with ZooKeeper and the peak throughput.
- [thousand-machines](thousand-machines.md): The drill on 1,000 machines.
- [hundred-thousand-connections](hundred-thousand-connections.md): A cell with 100,000 connections.
- [bursts](bursts.md): A whole fleet acts at once.
- [soak-heap-growth](soak-heap-growth.md): The likely cause of heap growth in one soak drill.
- [overload-curves](overload-curves.md): Throughput and p99 against the offered load for a limited CPU, link, packet rate and disk, beside `65b3af6`.
- [overload-limits](overload-limits.md): Why a limited CPU, disk or packet rate, large writes and bursts miss their targets.
- [packet-counts](packet-counts.md): A serving voter's packets by kind, why a queue of 35 ms doubles them, and datagrams in the floor.
- [drill-collapses](drill-collapses.md): The collapses of `65b3af6` on one machine.
- [cost-of-the-fixes](cost-of-the-fixes.md): What the bug fixes after `3a6293b` cost in speed.
- [state-resources](state-resources.md): The CPU, memory and disk writes of the state machine and its store.
- [checker-cost](checker-cost.md): The time and memory in which the checker tests 20 million operations.
