# What a question about the past costs

This adds to [history.md](../decisions/history.md). It supersedes the search by name in [bug-audit-revoked-token-times-out.md](../bugs/history/audit-revoked-token-times-out.md).

## The problem

A tenant applied a file of 100 groups and 19,900 rules 40 times. After that `explain --at` always ran out of its 2 s. Three costs had no bound.

| cost | why | now |
| --- | --- | --- |
| Each group of the question decoded every later change whole. | The index led only to a record. | A large record is a frame of frames. The index also leads to each part, which has its own checksum. |
| Undoing seldom met a whole list of rules. | One was kept for every 4 × rules + 16 *changes*, however large they were. | It is kept by how many *rules* have changed, which adds a quarter to those that are stored. |
| Each of up to 45 keys is sought in up to 1,024 files. | Halving read a dozen pages of each index. | A guess in proportion to the hash reads three or four. |

`go test ./internal/controller/history -run xxx -bench AFullFile` gave 35 and 42 µs for a key in a full file before the last of those, and 19 and 20 after, on a busy machine.
By multiplying, the worst question on a full history takes about 0.9 s with the files in the page cache. That was not run whole.

## Options

| option | why not |
| --- | --- |
| Store a large change as several records | Each reader of the trail would have to join them, and a page could end inside a change. |
| Put each part's place and checksum in the index | A second kind of posting, and a second way to check what is read. |
| Count changed rules in the group, for a hard bound | A new field in the replicated state, for the history's sake. The draw needs no state, and work of 20 times the mean has a chance of 2 in a billion. |

Records from before 0.4.0 are split when their files are indexed again, but gain no whole lists.
An `explain --at` with an outside address still reads each later change of the hosts' addresses. Only the operator makes those.

## Tokens' names

A name used to be resolved to one token: the live one, or else one found among the newest 10,000 entries. So a revoked namesake was left out in silence, and behind large changes the search timed out.
The name is now a key of the index, for 8 bytes an entry, and finds what every token of that name did. We did not choose one token and name the others, as for groups and VMs:
tokens' names are not unique, and whoever asks after a leak wants them all.

## A damaged end on a full disk

A start copies what follows damage before it cuts that off, and used to cut it even if the copy failed. Holding the file's index in memory for ever would have made a third kind of segment.
Instead the file takes no more records, and is sealed with its index behind the damaged end. A hard link, which needs no blocks, keeps those bytes once the file is thinned or expires.
