# Usage

## The problem

A hosting company could not bill. The history lasts hours at a region's rate, and nothing counted bytes.
A region replaces 1,000 of its 600,000 VMs each second, and its applier and the collector of garbage are its bottlenecks. So the record must be in neither the log nor the state.

## Options

Only the last was built.

| option | judgement |
| --- | --- |
| Counters in the state | 13 months of deleted VMs cannot be in the heap, and every report of bytes would be a command. |
| Derive it from the history | That is thinned and has gaps, and it knows neither bytes nor when a host lost its lease. |
| Hosts count everything | A dead host's disks and an unattached address have no host to count them, and two hosts overlap in a move. |
| Every controller writes its own | They would never give quite the same answer. |
| The leader writes files, and logs each one's checksum | It is the simplest to reason about, but an idle cluster would then have a new version every few seconds. |
| **The leader writes files, which are ranked by leader** | Chosen. Copies merge by union, so an old controller's files can simply be dropped in after a restore. |

## Why nothing counts twice

- **Time.** A sheet claims the time from the end of the one that it builds on. Of overlapping sheets only the later leader's counts.
- **Bytes.** A host offers one batch until it is told that this is booked. Each sheet names every host's last batch, and takes a new one only if the host was asked with that very name.
- **No loss.** Hosts are told only of a sheet that most voters had while its writer still led. Every later leader asks most voters first, and so builds on it.
- **Restores and clocks.** After a restore, or over an hour with no record, a leader claims no earlier time, since other sheets may turn up there. It begins a new book, and a host drops a batch that it made for another and says so.
  The 13 months are counted in recorded seconds, so a fast clock erases nothing.

`TestNothingIsCountedTwiceOrLostUnnamed` runs the real keepers and a real tally through elections, cuts, restarts and lost messages, and requires the exact bytes.

## Hours that only the host saw

The controllers cannot hear a host during a restore's review, and cannot fence one while most witnesses are down. Billing by the log's sessions was wrong in both, once each way.

| option | judgement |
| --- | --- |
| Name a gap whenever any host is unheard | One dead rack would void every tenant's hours, and the review's would still be lost. |
| Hosts count all hours, as they do bytes | Every report would be 7 minutes behind at 4,000 hosts, and a dead host would lose all that was not collected. |
| Book a host's late hours when they are collected | Nothing is lost, but they land in the wrong period, which can then have more hours than it is long. |
| **Mark the time as unseen, and let a later sheet fill it in** | Chosen. A sheet's name says how far back it reaches, so a report opens only those that bear on it. |

The open questions pass from sheet to sheet with the hosts' last batches, so each is answered once. Only the overlap of a question and a host's run counts, and a report counts each of a VM's seconds once. So a host's wrong clock, or an old copy of a VM, cannot bill twice.

## Cost

`BenchmarkAMinuteOfARegion` ran for two minutes of a region, on four cores that other tests were using, so its times are high. Every VM had new bytes in each minute, which is seven times what the pace of collection brings.

| for each minute | time | allocated |
| --- | --- | --- |
| 60 looks at the state, on each controller | 2.3 s | 88 MB |
| a sheet of 17 MB, on the leader | 4.1 s | 89 MB |
| merging that sheet | 1.1 s | 0.7 MB |
| a page of 1,000 rows from those sheets | 1 ms | 0.4 MB |

A meter keeps three minutes of changes, about 20 MB with no pointers. The applier does nothing for it. The leader also makes ten calls to hosts a second.
The effect on the time to enforced has not been measured.
With both the limits and the counts of bytes, the medians of `BenchmarkSmallPackets` were within 1% of those with neither, in three runs of each that varied by up to 5%.

A row with one count took 26 bytes, and a replaced VM 32. The manual's sizes are worked out from 28 bytes for each VM's hour, and 40 for a replaced VM with a less regular name.

## What went wrong

- Reports first joined an hour's counts as merges do. The shares by time then depended on which sheets a period reached, and two halves differed from their whole by up to 8%. The fault test found that.
- A tally was first saved 10 s after its agent's start. On a real cluster, an agent that was killed before then left no file, so the next one doubted its ports and dropped 156,000 bytes. It named that, and now saves at once.
- A port that began and ended between two saves was in no file. A VM that was moved 4 s after its start lost 139,000 bytes when its old agent was killed, and nothing said so. A tally is now saved whenever a port begins or ends.
- Bytes that were collected after a VM's deletion had no names, so a deleted tenant's adjacent periods added up to 1,137,000 of its 2,128,000 bytes. A report now finds the names in earlier sheets. The meter's three minutes would not do, since a round of hosts can take longer.
- A merge joined a sheet that lay in two hours to the first hour's count. A sheet that ended 20 s into the second hour thus moved 0.55% of the first one's bytes into it, after they could have been billed. Such a count now stays apart.
- At first only the log said that usage could not be recorded, and nothing read old sheets just to check them. `status` now asks every controller, and each reads one sheet an hour.
