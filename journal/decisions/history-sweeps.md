# A full history is thinned in sweeps

This supersedes how [the history](history.md) chose what to thin.

## The problem

At 5,000 changes a second the default 16 GiB is full in under five hours, and from then on each change must push another out. No run had been that long.
`BenchmarkAFullHistory` fills 512 MiB with tenants drawn as the workloads draw them, and then times as many changes again.

The tenants with over half as much as the largest lost their records in the oldest file where that freed a seventeenth. With thousands of tenants near one level, it always freed about that.
So each file's worth of room cost 13 to 15 rewrites. Each choice also read every file's list of tenants, and those lists were all in memory: by arithmetic, 200 MB for 1,024 files of 25,000 tenants.

## Options

| option | result |
| --- | --- |
| Rewrite only for a third of a file | Not tried. Middling tenants would lose new records, beside the large ones, while old files kept theirs. |
| Files for each tenant | Not tried. There may be 100,000 tenants. |
| **Sweeps** | The largest tenants are cut to one level that frees a quarter. That is collected from the oldest file onwards, as room is needed. Only each tenant's total is in memory. |

One run each, on a busy machine. A change costs 7.5 to 7.8 µs while there is room.

| tenants | rewrites, before and after | µs of CPU a change | live MB, at 60 files |
| --- | --- | --- | --- |
| 9,000 | 425, 167 | 83, 36 | 15, 10 |
| 100,000 | 472, 171 | 95, 37 | 32, 21 |

Thinning has one goroutine, so it can now follow about 30,000 changes a second, where it could follow 12,000. The least that a tenant keeps rose from a third of an equal share to three quarters.

## What is left

- A thinned file's list of the tenants that it lacks is still in memory. At a region's rate nearly every tenant outgrows its share within days, and by arithmetic some 2,000 files then list 25,000 each. That was 1.2 GB at 24 bytes an entry.
  Packed, an entry takes under 5. To leave the lists on disk would need checksums for their parts, and so a new format, since every query reads them. The full 16 GiB was not run.
- A rewrite decodes every record, and encodes again those that stay. Copying their bytes would save about a quarter.
- Records are not compressed.
