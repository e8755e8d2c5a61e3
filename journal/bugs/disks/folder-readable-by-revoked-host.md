# A revoked host can read a folder of snapshots

Found by a review of what a revoked host keeps. **Superseded by [the snapshots' keys](../../decisions/snapshot-keys.md)**, which takes the second row of the table below.

**How it shows.** A host whose file server still serves it runs `snapshot-repository extract`, and gets any tenant's disk.

**Cause.** The folder holds all that it takes to read it.

**Why no fix is possible.** `extract` is promised to need no cluster. Let a site burn, with its controllers, its hosts and whatever backups there were, and let a copy of the folder survive. Its operator now has the folder and the program. A revoked host has both too, so whatever the operator can read, it can.
So each fix needs a secret outside the folder, and the loss of that secret loses every snapshot.

| where the key could be | every snapshot is lost with |
| --- | --- |
| In the log | The controllers, if the backup is older than the key. |
| Derived from the authority's key, which every backup has | The controllers and the backups. |
| Also wrapped for each host, until that is revoked | The site and the backups. |
| With the operator | That copy. |

To move the folder at a revocation does not help, since the host can list its mount. Only the file server can tell the two readers apart. [A bucket](../../decisions/bucket-signatures.md) does so by its key, which its owner can replace.

**Test.** `TestARepositoryAndARevokedHostsKeysGiveOnlyThatHostsData`.
