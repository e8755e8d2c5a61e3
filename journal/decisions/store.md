# The store

*The times under "Elections" are superseded by [What a controller's stop or loss costs](handover.md).*

## The problem

Every change, floor, fence and join is a commit, and every lease renewal is a linearizable read. A confirmation takes up to three commits, so a commit
must cost a few milliseconds at 2,000 to 20,000 commands a second. A failover must be far shorter than a lease, and the simulation must run the same code.
Early trials chose etcd's Raft library, because it alone lets the application see every message (see [restarted-voter.md](restarted-voter.md)). They left open where its log lives.

Figures are from `go test ./internal/consensus -run - -bench .` on a shared 32-core VM with ext4. Three replicas share one process and one disk, over mutual TLS on loopback,
with 200-byte commands. "Cores" is all three together and the load. Times are p50/p99 in ms, from proposal to `Apply` on the leader. Where there are two, they are two runs.

## Pebble or etcd's wal

Both were built behind the same three functions. Pebble is commit 7c8a773, and 9a18e15 replaced it.

| load average under 5, no pacing | Pebble | wal |
| --- | --- | --- |
| one synced write of 2 KB | 0.30/0.72, 0.31/0.81 | 0.28/0.82, 0.28/0.58 |
| its CPU time | 202, 200 µs | 148, 134 µs |
| commit at 2,000/s | 0.83/2.9, 1.0/2.8 | 0.90/2.8, 0.64/1.9 |
| commit at 20,000/s | 1.5/4.7, 1.4/3.5 | 1.2/3.1, 1.3/2.9 |
| slowest commit at 20,000/s | 18, 16 | 5.7, 5.8 |
| test binary | 26.9 MB | 23.7 MB |

We expected speed not to decide, and Pebble's atomic batches to win on simplicity. Damage decided. The test for a flipped bit in the middle of the log failed on Pebble, which opened without
complaint. So we wrote 20 entries, and flipped one bit in each byte from the fifth to the sixth in turn:

| | refused | harmless | opened with 15 or 16 entries gone |
| --- | --- | --- | --- |
| Pebble, in the format that marks syncs | 0 | 0 | 282 |
| wal | 240 | 5 | 11 |
| wal with `checkTail` | 251 | 5 | 0 |

Pebble took all damage in this short log for a torn tail. The wal checks each record, but a damaged length, or a zeroed sector, looks torn to it too. With several voters that is only an old disk, which the
restarted-voter rule covers. With one it silently loses acknowledged changes. `checkTail` uses the fact that each sync covers one state record: two of them past the damage prove that it was once synced.
Damage within the very last write still cannot always be told from a tear.

The wal's price is two repairs at start that Pebble's batches did not need. It keeps entries that were overruled at or before a snapshot, and it can tear between entries and their term.

**Faults that tests found.** A second process on the same folder was told that the log was corrupt, since the wal reads before it locks and a log being written looks damaged. The folder now has its own lock.
One test was itself wrong: it zeroed a tail from the middle of a sector, which no disk does and the wal rightly refuses. It now tears at sector boundaries, and leaves holes too.

## Pacing

Latency was good at once, but three replicas used over two cores at 2,000/s, hardly less than at 20,000/s. The profile had 41% in system calls and 13% in futexes: the cost is for each entry,
not each command. So one entry holds many commands, and entries keep a least distance.

| least gap | 2,000/s | cores | 20,000/s | cores |
| --- | --- | --- | --- | --- |
| only the write under way | 0.60/2.7, 0.60/1.6 | 2.2, 2.2 | 1.2/2.7, 1.2/2.4 | 3.0, 3.1 |
| **1 ms** | 1.7/5.0, 1.8/3.5 | 1.4, 1.3 | 1.7/7.8, 1.6/4.0 | 2.0, 2.1 |
| 2 ms | 3.0/4.4, 2.9/4.5 | 1.0, 1.0 | 3.2/4.7, 3.3/4.8 | 1.2, 1.4 |

One millisecond saves over a third of the CPU at peak for about a millisecond. The second saves less and costs as much. A command that finds the log idle does not wait. Followers apply 0.1 to 0.2 ms after the leader.
On the same machine at a load average of 55 to 70, commits took 1.7/6.5 and 1.8/7.9 at 2,000/s, and 28/156 and 2.2/8.0 at 20,000/s. We did not find what held up the slow run.

## What may not hold up what

- The core runs under a mutex on whichever goroutine has news, and puts its effects in queues. The disk, the machine and each connection have their own goroutine, so a slow sync, `Apply` or `Restore` stops no heartbeat.
  The one exception is the write of a changed member list.
- Heartbeats that outlive the disk would let a leader with a hung disk keep office and commit nothing. It hands over after two seconds.
- Raft's messages, the replicas' side channel and snapshots use separate connections.
- Snapshots are written in the background and synced every MiB. With each replica writing 32 MB every two seconds, on the busy machine, commit p99 was 6.4 and 7.1 ms, and the slowest 18 and 12.
  With one sync at the end they were 10.1 and 7.4, and 21 and 18. That is a small gain, close to the noise.

## Elections

The library draws its timeouts from a source that cannot be seeded, so it is never ticked as a follower: the core keeps the timer, 300 to 500 ms, and calls for the campaign. The timer counts ticks, not time,
so a replica that was itself stalled does not blame its leader. A test stalls the leader, followers, and all three for 200 ms with no election.

| on the busy machine | median | worst |
| --- | --- | --- |
| leader's crash to a survivor's next read, 10 times | 373 ms | 456 ms |
| leader leaving office in a graceful stop to the same, 10 times | 7 ms | 19 ms |
| a read on a follower | 0.30 ms | 0.61 ms (p99) |

## How often to take a snapshot

For speed we had made snapshots rare: every 250,000 commands or 64 MB. `outage-two-witnesses.json` at 4,000 hosts (seed 598047798) then failed with 1,191 needless
drops. Two hosts that had rebooted in the outage were still dark 5 s after the controllers were started. Raft had its quorum after 1 s, but there had never been a snapshot, and each replica spent
6 s replaying the fleet's whole load. Replay goes by bytes, not commands: one change can create a thousand VMs. A snapshot is now taken every 8 MB of
commands, or a tenth of the last snapshot's size if that is more. The same seed then passed, with every host served after 3.3 s in place of 6.6 s. The price is a snapshot about
every half minute at peak.

### Saving without being noticed

Every replica saved at the same entry, at full speed. Each now draws its next threshold from 0.75 to 1.25 times the rule above, and the writer rests 2 ms after each
millisecond of work. A restarted replica also remembers its last snapshot's size; it used to save again after 8 MB, however large the state.

Spreading has a price. A large tenant's change waits for the slowest replica, so captures at different times stall it more often than captures at one time. In the 23-minute run below, the median capture took 4 ms and saving 1.2 s.
Each replica's slowest capture took 76 to 92 ms. We did not find why; it allocates 6 MB, so it may have had to help a collection.

## Collections

A collection takes a quarter of a controller's Ps and makes whoever allocates help, for 100 to 400 ms. With `GOGC` at 200 it came every 4 s while the heap was small, and memory followed the
histories up to 1.9 GB. The controller now collects when its heap reaches 1.4 GB, but at no less than three and no more than six times what is live. Kestrel's state is inside that range,
so resident memory does not follow it; a small cluster stays small, and a very large one is as before. A soft memory limit would do the same until the live heap neared it, and then collect without pause.

`kestrel-peak` with all its tenants and VMs on 200 hosts, with 200 probes a second, on an 8-core VM. The first two rows are the largest controller's resident MiB, and the last is about one's live MB.

| minute | 1 | 3 | 5 | 7 | 10 | 15 | 20 | 23 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 933fd0a | 786 | 1,029 | 1,238 | 1,299 | | | | |
| now | 1,270 | 1,445 | 1,474 | 1,500 | 1,498 | 1,505 | 1,511 | 1,513 |
| live | 220 | 275 | 300 | 310 | 320 | 325 | 340 | 350 |

So a controller takes more memory early on, and then stays there. The live heap still rises by about 2 MB a minute, which we put down to quiet tenants' newest entries; resident memory would follow it from 467 MB.
A collection came every 30 to 37 s and lasted about 250 ms on two Ps, where it had been every 23 s for 250 to 500 ms. Small tenants' p50/p99 was 14.3/41 ms over the 23 minutes, and 15.8/75 over the release's 7.
The newer build also had the hosts' event loops, so not all of that is the store's.

**Huge pages** had given a tenth when set for the whole machine. Where they are given only on request, a process can get them by mapping its future heap once, calling `madvise`, and freeing it. That worked
(95% of resident memory), but controllers used 2.81, 2.74 and 2.44 cores against 2.81, 2.69 and 2.62 without, in the runs described below. It was not kept.

## The pace again

A small tenant's grant passes the log up to three times, and two of those are the leader's own commands. They come one at a time from a loop that rests 2 ms, and then waited for the pace as well.
They now wait one pace less, which with under ten members is not at all, and take the waiting commands with them.

The runs are `kestrel-peak` with all its tenants and VMs on 200 hosts, with 200 probes a second, for 30 s, in turn on one 8-core VM whose speed wandered. Times are small tenants' p50/p99 in ms.

| | first round | second | controllers' cores |
| --- | --- | --- | --- |
| 2 ms for all | 16.5/39 | 17.0/43 | 2.83, 2.86 |
| **2 ms, and the leader's own pass** | 13.0/35 | 12.2/31 | 2.79, 2.63 |
| 1 ms for all | 16.8/60 | 10.6/25 | 2.92, 2.58 |
| no pace | 13.7/37 | 14.3/51 | 2.87, 2.95 |

Three more rounds set 1 ms against 2 ms, both with the leader's own passing and with huge pages: 15.2/64, 14.5/75 and 11.7/39 against 13.2/34, 13.2/36 and 10.0/30. More entries mean more syncs, and three replicas shared one disk.
Nothing else on the path waits: a follower forwards a command as it comes, and the leader sends a new commit index at once.
