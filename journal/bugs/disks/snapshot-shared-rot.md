# A new snapshot was ready though it shared a rotten object

A snapshot shared its parent's object if the repository listed that at its full length. So an object that had rotted in place spoiled every later snapshot of its series,
each of which was called ready, though the host had the good bytes in hand. The manual stated this as a limit. `TestAChildSendsWhatItsParentHasLost` shows it.

| option | verdict |
| --- | --- |
| Compare the ETag or the checksum that a bucket lists | Rejected on paper. That is what the server noted when it took the object, and says nothing of its bytes today. A folder has none. |
| Read a sample, or each object once in so many snapshots | Rejected on paper. "Ready" would then mean "probably". |
| Send everything each time | Rejected on paper. It moves as many bytes as a read does, and also stores them all. |
| Read back each shared object, and compare it with the disk's bytes | Chosen. |

An object that differs, is gone or cannot be read is stored again under the new snapshot's own name. The old name is not mended, since only one snapshot may ever write a name:
[the rules of deletion](../../decisions/disk-snapshots.md#the-rules-of-deletion) rest on that. The host reports the damage, and the parent is listed as damaged.
Before, a parent's index that gave an I/O error would also have failed every later snapshot.
At first the rest of the series stayed listed as sound, though with real rot the snapshot before the parent could not be restored either. Only the indexes say who shares an object, and the log has none, so it lists them all as in doubt.

## What it costs

Each shared MiB costs one `GET` and its transfer, where each GiB cost one listing. A daily snapshot of a disk with 40 GiB of data thus reads 1.2 TiB a month from the repository.
The workers take turns to unpack in one buffer. These are medians and ranges of three alternating runs on a quiet machine, with 1 GiB of random data and a folder:

| | before | after |
| --- | --- | --- |
| The first snapshot, MB/s | 641 (605 to 732) | 616 (599 to 682) |
| The next, with no change, MB/s | 3,204 (2,709 to 3,255) | 1,154 (1,011 to 1,179) |
| The process's peak, MB | 58 (56 to 59) | 63 (61 to 68) |

So an unchanged snapshot takes 2.8 times as long. A bucket was not timed.

A Debian 12 guest with cloud-init was given a snapshot and moved live twice, and five of the snapshot's objects were then spoiled in place. Its next snapshot sent 3.7 of 200 MiB, and the first was listed as damaged.
The guest was restored from the second, rescued, and booted again with all that it had written.

## Writes that arrive after their sweep

A write that timed out, or whose agent was killed, stayed in the kernel's socket, which went on sending it. Behind a broken link it could arrive minutes later, after the same host had swept.
Connections to a bucket now have `SO_LINGER` set to zero, so closing one drops what is unsent. `TestAWriteThatIsGivenUpDoesNotArriveLater` fails without that.

What is left is a request that the server, or a proxy before it, already has in full. S3 has no call that waits for those or fences them, so no sweep can be the last word.
A second sweep after some delay would only move the window. A sweep of all series that the log does not list was rejected, since a restored log has forgotten sound ones.
