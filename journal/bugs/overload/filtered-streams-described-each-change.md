# Filtered streams of events exhausted a controller

Found by a review of the stated limits, on real controllers with four cores.

**How it showed.** 100 streams with `?group=` and one change of 19,900 rules took a controller to 5 GiB. 9,000 filtered streams and small changes cut it off from its quorum. One swap of a long list ended most of 2,000 unfiltered streams.
A stream that was filtered by an address also missed that address's first use in a range.

**Cause.** Each filtered reader described and encoded the whole record, and only then dropped what its filter left out. Each reader was charged for a text that they all shared. And a stream chose one of an address's two keys by the history so far.

**Fix.** A batch is described once, into pieces of JSON that are indexed by key, group, VM and address. A reader only picks pieces, and an unfiltered one picks them all. Readers that want the same details share their joined text.
The pieces are charged once, for as long as any stream is sending from them. A reader may have one batch beyond the feed's limit waiting, since a large change's own confirmation sent every paced reader to the files.
A tenant's stream judges an address by each change's details.

**Rejected.** Filtering earlier in the description mends the memory, but each reader would still encode every outcome. One piece for each matching detail costs each reader 48 bytes for each, which is gigabytes again for 10,000 readers.

**Cost.** An event's `details` now come last in their object. A stream with `?address=` that resumes reads its tenant's whole trail since that version.

**What is left.** Idle streams still count against their token's share, so beside 9,900 of them the trail's page with a very large change is refused. An operator's filtered stream has no outcomes, which is a known issue.

**Test.** `TestALargeChangeIsDescribedOnceForAllItsFilteredReaders` and `TestAFilteredStreamIsASelectionFromTheWhole`.
