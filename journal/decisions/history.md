# Keeping history

*How the history chose what to thin is superseded by [its sweeps](history-sweeps.md).*

In 0.2.3 each tenant's latest writes were lines of text in the state machine. They took its memory and its snapshots, said too little to
answer for the past, and 24,000 calls that changed nothing pushed them all out. The aim was 90 days, exact effects, and answers within a second, off the hot path.

## Where it lives

These were weighed, and only the last was built (3aa3f04).

| option | against it |
| --- | --- |
| A longer trail in the state | Gigabytes in every controller's memory and every snapshot. |
| Keep the log, and replay it | A question about one VM replays the whole cluster, with the code of the release that logged it. |
| An embedded B-tree or LSM store | Several random index writes for each change, or compaction, on the log's disk. Expiry is a delete for each key. |
| **Files of records in version order, each sealed with its index** | The index is our own code, and a query opens each file in its range. |

Applying a command yields a record of its net effect, which is put on a queue. Another goroutine writes the queue out each second, with no fsync:
the log can replay it. It is synced before a snapshot lets the log drop those commands. Expiry deletes a file.

Every replica makes the same records from the log, so they need no replication of their own. One that loads a snapshot knows which versions it skipped, and copies those from the others.
Whatever is missing is a named gap, and no answer passes over one.

## The past

A record holds what was there before, so an object at version V is given by the first record about it after V, or else by the present. No copy of the state is kept.
A group's records are differences, and undoing them from the present would cost as many as there have been. So at random, a record carries the whole
earlier list; that adds a quarter of a rule to the average change.

## One tenant's flood

With only "oldest first", a tenant within its quotas could push out everyone's history in hours. Now one that has over half of the bytes is cut out of the oldest files first (fe79649).
That left a fault: the operator could not ask who held any address before such a cut, since the flooder might have. But if the next record is another tenant's
release of the address, or another holds it still, that tenant's own records prove the answer. Only an address that seems free is now in doubt (08bb344).

Two tenants that flood equally, and each stay under half, still shorten everyone's history. A quota of bytes for each tenant would stop that, but would have to be far under what one busy tenant needs.

## Figures

All at 1dd9cf5, on a 32-core EPYC at a load of 40 to 94.

`go test ./internal/controller/history -run xxx -bench BusyDay -benchtime 5x -v` writes a day of 17.3 million changes, half of them one tenant's, in 181 files. These are
means of five from the store, with the files in the page cache, in two runs. A page has 1,000 entries, each with its time of enforcement.

| query | ms |
| --- | --- |
| the newest page; one from noon; a group's; a quiet tenant's | 27, 27; 34, 32; 31, 27; 35, 33 |
| a group and a token | 98, 100 |
| a token, with no match all day | 95, 88 |
| all of a group's day, as for its rules a day ago with no whole list | 37, 40 |

`palisade-lab bench workloads/kestrel-peak.json --hosts 400 --rate 2000 --duration 40s --profile DIR` gives the cost at 2,000 changes a second, from 20 s of samples on each of three controllers:

| | µs a change | of a controller's CPU |
| --- | --- | --- |
| on the apply path: making records, confirming and queueing them | 5 to 6 | 0.8 to 1.1% |
| off it: encoding, indexing and writing | 4 | 0.6 to 0.8% |

That leaves out collecting the records' garbage.

That load takes 216 bytes a change. So 16 GiB holds 80 million changes: 90 days at an average of 10 a second, but **11 hours at the peak**. Records are not compressed, which is the next thing to try.

## On and off

The aim was `kestrel-peak` within 10% of its p99 without history. "Off" is 0ab04dd with a `return` at the top of `recordChange` and of `recorder.applied`, so that no record is made or written.
Runs of 15 s took turns, each on a fresh seed, on a 32-core EPYC VM that ran nothing else but whose host was busy. Every promise held.

| pair | p99 off, on (ms) | controllers' cores off, on | the VM's wait for its host off, on (CPU s) |
| --- | --- | --- | --- |
| 1 | 106, 152 | 5.42, 5.28 | 76, 68 |
| 2 | 125, 126 | 5.50, 5.38 | 155, 95 |
| 3 | 104, 127 | 5.32, 5.21 | 38, 39 |
| 4 | 87, 73 | 5.36, 5.42 | 9, 1 |

**These runs did not show the aim met.** The medians are 105 and 127 ms, which is 21% apart, but pairs range from 17% better to 44% worse, and p99 follows the wait for the host.
Controllers' CPU shows no cost, as the profile above would have it.

Later, on separate machines at cbae1dc, the noise again hid the answer ([rounds.md](rounds.md#the-last-timings-on-separate-machines)), as it did in two pairs on a busy machine (on 105 and 95 ms, off 141 and 149).

**A quiet machine settled it.** At 30d8898, four pairs of 20 s, with waits of 2 to 16 s, gave a p99 of 46.5, 41.2, 44.5 and 46.1 ms off, and 42.6, 45.5, 44.0 and 46.4 on. The medians are 45.3 and 44.8. Every promise held.
That compares history alone, since no build has today's link without the other new features.

## Two wrong answers, found by use

- `explain --at` took the pools from the present. So it denied a flow with the outside that had been allowed until a pool took the address. The property test had added its pools first. Fixed in e4ed142.
  The addresses of hosts and controllers are still the present ones.
- `audit --vm web-1` showed only the VM that has the name now, and Terraform replaces VMs under one name. An index by name would instead lose a VM's entries from before a rename. So the answer names the others (c4973a0).

## Fine points

[The manual](../../docs/tenants/history.md) leaves out these details of release 0.4.0.

`--at` undoes changes from the present, or from a whole list of a group's rules, of which the history keeps one for about every four lists' worth of changed rules.
Of a large change it reads only the groups and VMs in question. Beyond that it looks once in the index of each later file, so [its cost is bounded](../measurements/history-parts.md) however much the tenant has changed since.

Once it is full, making room takes each controller [about 30 µs of CPU a change](history-sweeps.md), and writes about four times as much as the new entries do.
Memory then holds under 5 bytes for each tenant that a file has lost, so it grows further only while more tenants outgrow their shares.

A damaged index is rebuilt, but for the last block of a thinned file that is first read at a start. A file with a damaged or unreadable entry is renamed to `*.damaged`, and its versions are a gap.
At a start, the newest file keeps what precedes any damage or torn write, and the rest moves to a `*.damaged` file.
If there is no room for that copy, nothing is cut: the whole file gets such a name as well, and new entries go to a new file.
