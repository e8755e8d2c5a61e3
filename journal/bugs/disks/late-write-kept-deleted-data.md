# A bucket could store a tenant's data after it was reported deleted

Found by a review of the rules of deletion.

**How it showed.** In a test, a server takes a write whole, gives no answer, and stores it after the sweep. The trail says that the data is deleted, and the object holds 1 MiB of the disk.

**Cause.** Nothing calls back a request that a server has.

**Fix.** Each chunk and index is encrypted with a salted checksum of its content, and only the table that lists it has that key. A write that is tried again gets another salt, and so another key and name. What a server stores late therefore cannot be read, even if a manifest and an index arrive late with it. No key can be lost by itself, since a chunk without its index was of no use before either. As with the names before, whoever guesses a chunk's whole content can confirm the guess.

**What is left.** The object still takes room. These ways to keep it out were rejected on paper:

| option | why not |
| --- | --- |
| Upload in parts, and have the sweep abort the upload. | S3's reference says that a part which is in progress may succeed after the abort. |
| Write an empty object first, and the data only if that is still there. | On a server that ignores conditions, a late empty write would replace a chunk that a snapshot needs. |
| Sweep again once the signatures have expired. | A server checks the signature before it stalls, so no wait is long enough. |

**Cost.** Manifests have format 2, which release 0.4.0 cannot read. Its own snapshots open unchanged, and new ones share their objects. Each chunk takes one pass of AES, and a write whose answer was lost leaves a second object until the series' next sweep.

**Test.** `TestWritesThatAreStoredAfterTheirSweepGiveNoDataAway`, and `TestASeriesOfTheFirstFormatOpensWholeAndGoesOn` on objects that 0.4.0 wrote. `TestKnownAWriteThatIsStoredAfterItsSweepStays` shows what is left.
