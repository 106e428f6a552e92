# The report shows where the time goes

## Problem

The reference drill had a p99 of 12 ms on one machine and of 1,695 ms from 240. Its report showed the CPU and the packets of the members, and no
more. Finding the full links took separate sampling scripts on every machine, and the effect of client pacing took runs with that code removed.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who samples | Each agent, into its memory. The runner fetches the samples once, at the end | A request of the runner each second, which 1,000 agents would answer over the links under test |
| The wait for a core | The sum of `schedstat` over the threads of each process | `/proc/schedstat`, which the test kernel lacks, and CPU pressure, which names no process |
| A full link | The length of the send queue from rtnetlink, with drops and retransmissions | The rate against the link's speed, which a virtual interface does not have. It would also miss a limit on packets |
| Whose client an operation is | A history record whenever a client selects a member | The member that answered. It would blame the healthy member for each hedge that a slow one causes |
| How a client asks for timing | A field of the request, on a connection whose hello offers it | An unconditional field, which `65b3af6` rejects as unknown. Timing whole connections samples too few clients, and timing every 16th tag omits the first requests of each |
| Where the member measures | The router stamps four times into a sampled call, and the server remembers when it wrote, synced and committed its last 4,096 entries | The primary's times, sent with the entry. They need a new peer or log format, and a second clock |
| The slowest 1% | Sums of the parts in buckets of 1% of the latency | Percentiles of each part, which do not add up |
| Bytes between zones | A counter for each peer in the transport | Counters in nftables, which need privileges and an address for each member. The sockets' own counters, whose scan is too slow for 100,000 sockets |

The price of measuring on the member alone is that `sync` is its own sync. If only the other voters' disks are slow, their time is `quorum`.

The kernel counts a request's wait in the socket in ticks, 4 ms here. Limiting each sample to its round trip would move most of a wait of 1 ms back to
`network`, so a sample's `network` may be negative, and only the means are shown. Without that wait, a stalled member would look like a slow network.

## Runs with a known answer

Times are those of the typical write unless noted, in ms.

| Run | The report names | Largest parts |
|---|---|---|
| 100 workers and three replicas on two cores | Nothing | 0.9 `quorum` and 0.6 `sync` of 2.2 |
| 6,000 operations a second on the same cores | The machine's CPU, 1.92 of 2 cores, and the generator | |
| One core for the workers, another for a replica | The workers' CPU and the generator, with a lag of 1,149 at p99 | Reads: 820 `client`, 855 `pacing` and 878 `network` of 2,650 |
| 3,000 workers, and a queueing discipline of 5,000 packets a second for each replica | A replica's link, with 165 in its send queue | |
| 1,500 workers and `limitlink all packets=2500` | A replica's link, and not the generator | 301 `pacing` of 344 |
| `limitdisk all syncs=30` | A replica's disk | 42 `sync` of 44 |
| `slownode` of a backup, 30% | That backup's CPU. Its clients have a p99 of 73, and the others 6 and 10 | Slowest 1%: 68 `queue` of 71 |
| `limitcpu 50` | A replica's CPU | Slowest 1%: 97 `quorum` of 133 |

The third row shows a limit. A starved client reads its replies late, and that time counts as `network`. The warning about the generator covers this case.

## Wrong guesses

- **Three saturated samples.** The limited links were full for only 2.7 s, because pacing then moved the queue into the clients while the p99 stayed at
  2,400 ms. Two samples now suffice, and `pacing` shows the rest.
- **Waiting as long as running is saturation.** Five replicas on two cores waited twice as long as they ran, with a third of the CPU idle and a median read
  of 1 ms. The factor is now four.
- **That rule also fits a machine.** Under `limitcpu` it blamed a machine with 1.5 idle cores, and with it the generator. It now applies only to a process.
- **The earliest saturation is the interesting one.** Among 1,000 worker machines, one with a few seconds of steal became the first resource. Worker
  machines now count by their share of the time.
- **`/proc/PID/io` has a process's written bytes.** It counts whole folios, and gave 67 MB/s for a replica that wrote 0.35.

## Cost

Alternating runs without timing and with every operation timed could not show the difference: on a shared machine, the cell used 2.5-3.0 and 2.3-3.2
cores in three runs each. The table therefore gives the share of the samples of `perf record -g` whose stack has a function of the feature. Each column is one
run of `rookline` with `workers=600 load=3 fault=none`, with all processes on two cores. It omits the allocation of the call's times, and its bytes on the wire.

| Share of the run's CPU time | One operation in 16 | Every operation |
|---|---|---|
| Timing in the members, with the times of each entry | 0.34% | 1.06% |
| Timing in the workers | 0.09% | 0.87% |
| Sampling the machine and seven processes | 0.25% | 0.24% |

A generated run of 1,000 machines and 200 s has a `run.json` of 36 MB. Its reports take 1.3 s on two cores, and have 2.1 MB of JSON and 63 kB of HTML.
