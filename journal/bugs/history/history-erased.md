# A wrong clock, or a flood, erases history

[Bug 37](../../bug-numbers.md). Found by model testers of the libraries and of the store; two flooders were known.

**How it showed.** Three seconds of clocks 100 days ahead deleted every trail. One tenant's long flood, or two tenants', deleted a quiet tenant's. With a clock days ahead of the records, a file was sealed every second.

**Cause.** Age was judged by the wall clock alone. A thinned segment was charged a least size, to bound the number of files, so the flooder came to hold under half. A segment could lack only one tenant.

**Fix.** `ages.json` notes how long the controller has run since it reached each version, and a segment goes only if it is old by that too. Sealing goes by that alone. A segment lists every tenant's share and what each lacks. Those who have most lose, and small thinned segments are joined. A newcomer copies however full it is, since the oldest may be all that a quiet tenant has.
On a disk with no room for a copy, the oldest segment still went whole. It is now thinned into [a reserve](thinning-lost-whole-files.md).

**Tests.** `TestAWrongClockDeletesNothing`, `TestNoFloodsEraseAQuietTenant`, `TestAFloodOnAFullDiskErasesNoQuietTenant`, `TestACrashWhileJoiningSegmentsLosesNothing`. `TestRetentionTakesTheOldestAndDoesNotFetchItBack` now finds its gap in a query, as it is the tenants' and not everyone's.

**Cost.** A new or upgraded controller keeps what it has for a whole period more, within the size. Making room rewrites a segment, where it often deleted one. Memory: 8 bytes for each tenant in each segment, so 72 MB for 9,000 busy tenants in 16 GiB. 0.3.0 cannot copy a segment that lacks several tenants, and keeps a gap until it is upgraded.
