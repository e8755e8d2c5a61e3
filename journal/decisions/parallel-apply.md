# Applying tenants in parallel

At [five times Kestrel](../measurements/five-times-kestrel.md) the one goroutine that applies the log is the limit. We built a parallel apply, and it was slower.
**It is commit 4314386, and b424f52 removes it.** What stayed is a faster start, and a quarter less allocation.

## The roofline

A change needs about 5 µs if its cache misses overlap fully: see [write-path.md](../measurements/write-path.md). It took 14 to 18.
In a profile of the replay below, about 55% of that touches only the change's own tenant: drafting, storing, its window, its record, and reading ahead for those.
The rest is shared or in order: decoding, request ids, receipts, advances, and marking and waking hosts. So four cores could at best make it 1.7 times as fast, and any number 2.2 times.

## What was built

A *plain* change edits only rules and members, and so draws no id, address or host. A run of the log is cut into stretches of plain changes, and any other command ends a stretch.

1. One goroutine checks that each change is sure to run. Its token is good, its request id and key are new, and no eviction of receipts within the stretch can outdate it. Versions follow from positions.
2. Tenants are dealt into lanes of about eight changes. Each lane reads ahead, and then drafts and stores its changes and edits their windows.
3. The commands apply in order as before, and find that part done. This adds their receipts, events and waiting records.

Stretches of under 12 changes stayed on one goroutine. It took about 320 more lines, without its test. That test compared results, edits for hosts and snapshots with those of a serial twin,
over seeded logs cut into random runs, and passed under `-race`. Every replay below also ended in the same snapshot as the serial one.

## What it gave

We recorded the log of `kestrel-peak --rate 10000 --duration 15s`, and replayed 127,129 changes and their 114,196 advances through `Replica.Apply` onto its snapshot.
The live controller had taken them in runs of 35 on average. The replay leaves out waking clients and queueing the history, a tenth of that goroutine's time.

Each build had four cores of a 32-core virtual EPYC, and the builds ran at the same time, changing cores between five repeats. Other work ran at idle priority, and repeats differ by about 15%.
Figures are medians, in µs for one change: **the applying goroutine's wall time** / the process's CPU time.

| runs of | serial (1dc4244) | parallel (4314386) | the same on 8 cores | with helpers that spin, wall time |
| --- | --- | --- | --- | --- |
| 4 | **16.2** / 17.2 | **16.3** / 17.3 | **15.6** / 16.8 | 15.9 |
| 32 | **14.5** / 15.4 | **23.2** / 30.8 | **24.1** / 33.9 | 13.7 |
| 128 | **14.0** / 15.3 | **23.1** / 34.0 | **25.1** / 39.4 | 14.3 |
| 32, caches emptied before each | **22.3** / 23.8 | **33.3** / 44.2 | | 23.4 |
| 128, caches emptied before each | **20.2** / 22.8 | **24.8** / 39.0 | | 14.9 |
| 128, advances moved to each run's end | **16.3** / 17.4 | **20.0** / 29.4 | | 12.5 |

The last three rows favour it on purpose. Empty caches stand in for a larger fleet, on the first 25,000 commands, and moved advances for stretches that nothing interrupts.
The last column is a trial that was not committed: three threads never sleep, so it shows what would be left if waking were free.
The best single repeats of the parallel build, 13.1 and 14.7, only equalled the serial one.

Three things take the gain:

- **Stretches are short.** They held 23 changes in runs of 32, and 41 in runs of 128. That is 200 to 300 µs of work to share out, and helpers must be woken and waited for each time. The last column shows that cost: about 9 µs a change.
- **Another core's cache is as far away as memory.** A line took 190 to 250 ns to pass between ten of eleven pairs of cores. The applying goroutine reads what the lanes wrote, and the next advance writes those windows again.
- **The serial part grew.** With spinning helpers it was still 9.6 µs a change, where the profile had promised 6.5. Step 1 is new work, and the rest is likely those lines.

So it wins only with three cores spinning and long runs, by a quarter. It was not run on the slow machines or at five times Kestrel, nor on cores that share a cache.
Tenants must be split between logs, so that each has one goroutine from decoding to waking, and no stretch ever ends in a wait.

## A cheaper serial apply

The same replay, in twelve repeats on three or four cores. Each row includes the one above.

| change | bytes, allocations | wall time in runs of 4, 32, 128 | CPU time |
| --- | --- | --- | --- |
| before (1dc4244) | 3,614, 28.8 | 15.4, 16.3, 18.2 | 16.2, 17.8, 19.7 |
| a run's commands and results are used again (740d977) | 2,791, 27.7 | 15.5, 16.2, 17.3 | 15.4, 16.5, 18.0 |
| a small change's lists lie in place (395c2a0) | 2,630, 22.3 | 15.4, 14.1, 16.0 | 15.5, 14.6, 16.3 |

Together that is none in runs of 4 and about an eighth in longer ones, **with ranges that overlap**. Some of the CPU's gain is one collection fewer in each replay.
It is still three times the roofline. The bytes that are left are mostly the record for the history, the edited group or VM, and the decoded edits.

Nothing was moved to another goroutine. Decoding is 4 to 6% of the work, and its output would have to cross cores. Marking hosts (4%) and waking clients (4%) read the state, so commands would wait for them wherever they ran.

## A controller's start

A real data folder at Kestrel's size, with a snapshot of 33 MB and an open history file of 8 MB. Medians and ranges of five alternate runs, in ms, on four cores of a busy machine.

| step | before (194064c) | after (8d4a8b6) |
| --- | --- | --- |
| loading the snapshot | 1,928 (1,238 to 2,259) | 402 (339 to 764) |
| its CPU time | 1,852 | 961 |
| reopening the history | 279 (219 to 358) | 140 (127 to 196) |
| replaying 19,867 commands, which did not change | 470 (324 to 560) | 329 (244 to 518) |

Here parallel work does pay, since each piece is long. The ledger's windows, the receipts, the request ids and five indexes of VMs are built side by side, which in earlier runs took a load from 1,400 to 500 ms.
The rest came from placing each host among the open hosts once, and not once for each of its VMs.

## Wrong guesses

- **"Misses dominate, so four cores will overlap four times as many."** They did, and added as many between the cores.
- **"A load is slow because it collects."** With the collector off it took 327 to 1,102 ms, which is no better.
- **"A scope of one group need not mark its hosts."** Copying them unmarked left that step at 3% of the profile, so it was dropped.
