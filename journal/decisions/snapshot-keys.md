# The snapshots' keys

A folder of snapshots held all that it took to read it, so [a revoked host could read every tenant's disks](../bugs/disks/folder-readable-by-revoked-host.md). And a write that a server stored after its sweep stayed for good.
Each had an expected failure as its test. Only the chosen options were built, and the others were judged by reading.

## Where the key lives

| option | verdict |
| --- | --- |
| A random key in the log, which the operator must hand back before `set` succeeds | Rejected. Every backup from before the key lacks it, so a restore could lock all snapshots. An upgraded cluster would stay readable until its operator acted, and every script that names a repository would break. |
| **Derived from the authority's key** | Chosen. Every controller has that, and every backup of every release. There is nothing to log, to confirm, or to lose apart from the cluster's identity. |

The price is that an operator with no controller, no backup and no saved key has no snapshots either. `set` and the manual say so, but nothing forces a backup.
**Whoever rotates the authority's key must carry the old derived key along**, in controllers' folders and in backups.

## What is encrypted

Chunks and indexes were already sealed under keys that only their tables hold, so the first plan was to encrypt only manifests. That is not enough.
A seal is a checksum of the content, and an object's name is a checksum of that. So anyone with the folder could confirm a guess at a chunk, or find a short secret in a chunk that is otherwise known.
Release 0.4.0's chunks had no seal at all, and to add one changes every table up to the checksum that old backups hold.

So every object gets an outer layer, AES-256-GCM with a random nonce, and an HMAC in its name. The tree beneath is unchanged. The inner seal stays, since it keeps a deleted snapshot's late write from even the cluster's own keys.

| one key for each | verdict |
| --- | --- |
| series | Rejected. A VM's former host could read the snapshots taken after it had moved. |
| **writer, and kind** | Chosen, by HKDF. A sweep gets only the keys of tables, since any host may be told to sweep. |

A host asks for each key as it asks for a signature, so none is in an assignment or on its disk. That makes work in a folder wait for a quorum, which it did not before.
A host that was hostile before its revocation keeps what it was given: the earlier snapshots of a series that it took or restored, and the checksums of one that it swept.

These are medians and ranges of three alternating runs of `BenchmarkSnapshot`, with 1 GiB and a folder, on three cores of a busy machine. Only the first row is outside the noise.

| MB/s | before | after |
| --- | --- | --- |
| The first snapshot | 292 (291 to 324) | 280 (267 to 288) |
| The next, with no change | 371 (364 to 381) | 372 (321 to 423) |
| A restore | 307 (273 to 321) | 312 (294 to 330) |

## Old snapshots

| option | verdict |
| --- | --- |
| Take each anew from its old objects | Rejected. It changes references, so an older backup finds nothing. It doubles the room. And two hosts that overlap write different trees, so a late one can undo the other. |
| List the folder, and encrypt whatever is plain | Rejected. Without its entry an object cannot be checked, so one bad read would replace a sound object with rubbish. |
| **Walk each tree, and encrypt each object as it is** | Chosen. It is checked before, read back after, and only then deleted. Any two hosts write the same content under the same name. |

A reader of a plain manifest tries each object plain first, and then encrypted. The other order needs a third try, which a network file system may answer from its cache of absent names.
The manifest goes last, so an encrypted one lists nothing plain, and its readers look only once. For the same reason a new snapshot shares nothing with a plain parent.
The new names end in a suffix that 0.5.0's sweeps do not recognise, so a host that is not yet upgraded deletes none.

A series is one piece of work, and at first it held its tenant's turn on the host throughout, so a restore could have waited for hours. It now gives the turn up before each GiB.

The tests crash, refuse and garble each request in turn, and run a whole encryption between any two requests of a restore, a sweep, a snapshot and another encryption.

## Late writes

S3 cannot fence a request, so no sweep is the last. The log therefore keeps a *chore* for the series, and has it swept after a minute, and in the end daily.

| which series | verdict |
| --- | --- |
| All that ever were | Rejected. The state and the daily requests would grow with every VM that has had a snapshot. |
| None, with one host patrolling the repository | Rejected. It could not tell garbage from what a restored log has forgotten, or from a trial cluster's work. |
| **Those for which no host has vouched** | Chosen. A host vouches if every write succeeded, and the attempt was the first. |

An agent needs no note on disk to know that: an order that is in its first assignment may have been begun by the last agent.
The first version stopped there, and the simulation's first seed left objects behind, from an attempt that the same agent had dropped and begun again. The tracker now counts attempts.
The simulation used to excuse for good every series in which an ended agent wrote. It now also delivers all such writes after the last sweep, and wants an empty repository a day later.
At first that replaced the older check, and the further sweeps hid a mutant that skips the first. Encryption likewise hid two that ignore checksums, until the tests also spoilt objects beneath it.

On real programs, with SeaweedFS and with MinIO, a held write was delivered twice, and was gone 61 s later each time.
