# Tuning the peer

A ratio against a badly tuned Flink is worthless, so the job in `bench/flink/` was tuned before anything was compared.
It follows an earlier throwaway trial, which cost 4.2 CPU-seconds for a million events on heap and 10.5 on RocksDB.
All runs below had 60 million events on 16 cores of a 32-core AMD EPYC VM, and all were exact. Figures are CPU-seconds
for a million events, brokers and job together, with the brokers' part in brackets.

## A first attempt that told us little

To save time, a heap run and a RocksDB run went side by side on the two halves of the machine.

| heap, from parallelism 12 and compressed checkpoints | runs |
| --- | --- |
| unchanged | 7.69 (2.91), 6.11 (1.92) |
| `-Xmn14g` | 6.45 (2.11), 5.71 (1.94) |
| tenure at once, fixed 6 GB young generation | 4.99 (1.48), 5.87 (1.89) |
| checkpoints not compressed | 6.03 (1.85), 5.07 (1.55) |
| parallelism 16 | 6.62 (2.03) |
| parallelism 8 | 4.56 (1.40) |
| 128 KB network segments | 6.85 (2.13) |

| RocksDB, from parallelism 12 and 64 MB write buffers | runs |
| --- | --- |
| unchanged | 17.40 (3.18), 15.34 (2.40) |
| 16 MB write buffers | 19.44 (2.78) |
| 256 MB write buffers | 14.85 (2.50) |
| universal compaction | 15.27 (2.33) |
| parallelism 16 | 16.61 (2.58) |

That was a mistake. The brokers' cost, which none of these settings should move much, varied by a factor of two, and
everything cost about half as much again as it does alone. Separate cores do not isolate this load. The runs served
only to pick candidates.

## Alone on the machine

| in order | M events/s | cost |
| --- | --- | --- |
| heap, parallelism 8, not compressed; the VM's first run | 2.11 | 5.49 (2.15) |
| heap, parallelism 12, compressed | 3.22 | 4.05 (1.25) |
| the earlier trial's code, heap, which has no warm-up | 2.77 | 4.66 (1.51) |
| heap, parallelism 6, not compressed | 3.00 | 3.80 (1.10) |
| heap, parallelism 8, not compressed | 3.27 | 3.75 (1.17) |
| RocksDB, parallelism 12, 256 MB write buffers, not compressed | 0.93 | 11.30 (1.62) |

## Chosen

- A warm-up of 10% of the events, since Switchyard's bench has one.
- On heap, half as many subtasks as cores, and no compression: 3.75 against 4.05, from single runs. This makes the peer
  harder to beat than the trial's 4.2.
- On RocksDB, 256 MB write buffers. They were best side by side, but by less than the noise. The one run alone, 11.30, is
  above the trial's 9.9 to 10.8 from another VM, and the default size was not run alone here. So no gain is shown, and a
  ratio against RocksDB may be flattered by up to a tenth.
- Medians of three rounds. On both fresh VMs the first run was the worst by far, probably from first touches of memory.

Not tried: events with text fields like Switchyard's, which could only cost Flink more; longer checkpoint intervals, which
would delay its output further; the ForSt backend; a hand-written store of identities.

## With Meterline's events

The runs above used bare binary events. For release 0.3, Flink got the same JSON events and four meters as `bench`. It ran on heap with three brokers, 60 million
events flat out and parallelism 8, on a 32-core Zen 3 VM. The warm-up was 25% of the events. The two settings alternated, and all runs were exact.

| Kafka's producer | cost |
| --- | --- |
| lz4, at about 2.0M events/s | 9.72 (2.15), 9.57 (2.31), 9.26 (2.11) |
| not compressed | 15.58 (6.81), 12.43 (3.74), 11.29 (3.30) |

The comparison uses lz4, the cheaper for Flink, although Switchyard's senders do not compress. Switchyard [cost 3.87](real-traffic.md), so Flink costs 2.5 times as much, or
2.3 with its best run against Switchyard's worst. The goal of 5 is missed. Release 0.2, at 11.65, was dearer than Flink on this load.

Flink ran on another VM than Switchyard, not in turn with it, and such VMs differ in speed. No other parallelism was tried with these events, nor was RocksDB.
