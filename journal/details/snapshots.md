# Details of the snapshot repository

These add to [the manual's page](../../docs/operators/snapshots.md).

## How it works

A disk is cut into *chunks* of 1 MiB. An *index* lists the checksums of the chunks of one GiB, a *manifest* lists those of the indexes, and the log holds the manifest's. All are SHA-256, so a restore checks every byte against the log.
Each is one compressed object. Chunks of zeros are left out.
Beneath [the cluster's encryption](../../docs/operators/snapshots.md#who-can-read-it), a chunk or an index is also sealed with its salted checksum, which only the object that lists it has. A write that gets no answer is made again under another seal, so nobody can read it if the server stores it after all.

| in the repository | |
| --- | --- |
| `marks/` | The mark, and for a moment each host's trial of writing. A `trial-` object that a host could not delete may be removed. |
| `TENANT_ID/SERIES/manifests/` | One object for each snapshot. |
| `TENANT_ID/SERIES/N/` | The chunks and indexes of the disk's GiB number N. |

**One instant.** For a running guest, QEMU copies each cluster to a scratch file in the host's own store before the guest first overwrites it. So the guest never waits for the repository or the agent.
The agent checks each second that this file takes only room that no disk has been promised. If there is none, the snapshot fails, and the guest's write does not.
If the agent ends, the process that trims the guest's logs keeps the file empty. If the agent is frozen, that process does so once the file has grown by half of the room that was spare at the last check, and the snapshot fails.

**Only what changed.** A VM's snapshots form a *series*. The host reads all of the disk's data, and sends a chunk unless the previous snapshot has the same checksum in that place, and the repository gives that object back with the same bytes.
So every object of a new snapshot has been written or read back while that was taken. If the host finds damage, it sends that part again, the previous snapshot is listed as damaged, and the next one begins a new series.
If the repository fails for 5 s to give an object, while it gives its mark, the host sends all the rest, and the previous snapshot is listed as in doubt. A restore that meets such an object does the same to its snapshot.
Whenever a snapshot is found damaged, the others that its series has by then are listed as in doubt, each until it has been restored once.
Comparing checksums needs no record of the guest's writes, so it holds after a reboot, a crash or a move. Nothing is shared between VMs, so no tenant can learn what another has stored.

**Deleting.** The log has a host *sweep* a series, which deletes the old objects that no remaining snapshot needs. A sweep stops if it cannot read one of those snapshots, or a later one that the log does not know. A bucket's object counts as absent only if the server says so in S3's form, and a listing lacks it too. [The journal](../decisions/disk-snapshots.md#the-rules-of-deletion) says why a sweep is safe however late it runs, with no lock and no clock.

**What a deletion waits for.** A snapshot is listed as `deleting` until its sweep has ended, and only then does the trail say that its data is deleted. Any host can sweep a snapshot that has been ready.
One that failed or was called off is swept by the host that was taking it, since a host that is cut off may write on. While that host is away, the snapshot says that it waits for it.
If the host will not come back, switch it off, and then run `palisade host declare-off` or `palisade host remove`. Another host then sweeps.

**Writes that arrive late.** A server that has a whole request may store it at any later time, even after its snapshot has been swept. So the log remembers the series of each deleted snapshot that failed, had a write fail, was begun twice, or is from before 0.6.0.
That series is swept again after a minute, then at doubling intervals, and in the end once a day for good.

[The simulation of disks](../../docs/contributing/simulation.md#the-simulation-of-disks) runs this code, and lets anything happen between any two of its requests.

## Folders and buckets

| | a folder | a bucket |
| --- | --- | --- |
| Address | An absolute path, at which every host has mounted the same file system. | `https://SERVER/BUCKET`, with any prefix. Add `--region` if the server will not say its own. Hosts call the server that you name, except that `s3.amazonaws.com` stands for that of the bucket's region. |
| It needs | To exist, and to let root write. | To exist. The key must get, put, delete and list objects, and list their versions. In a bucket with versioning it must also delete versions. In one that never had any, the right to read that setting can replace the listing of versions. No object may be locked. Hosts trust their system's certificate authorities. |
| An object is stored once | It is synced, with its folder, and has been read back. | The server has accepted it with its MD5. |
| An object is deleted once | Its folder no longer lists it, and is synced. | The bucket lists no version of it. |
| Tried with | A local file system. | SeaweedFS 4.18 and MinIO of January 2025, each with and without versioning. |

A child process, `palisade-folder`, does all the work on a folder, so that one which hangs cannot hold the agent up.

## Keys

Every object is encrypted with AES-256-GCM, under a key that belongs to the one snapshot that wrote it. Without keys, the repository shows only the ids of tenants and series, and how many objects of what sizes each has.
All keys derive from that of the cluster's authority, so they are as secret as a controller's disk and a backup. Any operator's token that is not read-only can fetch them.

A host asks a controller for the keys of its present work, and keeps them only in memory. It never gets the key to a snapshot that is still to be taken, and a revoked host gets none.

| a host that | gets the keys to |
| --- | --- |
| takes or restores a snapshot | that snapshot, and the earlier ones of its series |
| deletes a snapshot | the series' manifests and indexes, which hold names and checksums, but no data |

Giving a key needs a quorum, so work on snapshots waits while the controllers are down.

**A bucket's** secret key is only in the controllers' log and in the cluster's backups. No answer, trail or log line has it, and no host.
A host has a controller sign each request, and gets signatures only for the snapshots that it is taking, restoring or deleting, and the others of their series. A revoked host gets none, and the bucket refuses those that it has once they are 15 minutes old.
The controllers' clocks must be within 15 minutes of the bucket's.

## Reading it without the cluster

`--key` takes any backup of the cluster, or the file that `save-key` wrote. Add `--identity` for [an encrypted backup](../../docs/operators/operations.md#back-up). Without `--key`, the commands ask the cluster for the key.
`contents` lists all that it can read, and then fails if anything was in the way, which it names. `extract` needs only its own snapshot.
If an agent's restart had a snapshot taken twice, `extract` gives a name for each instant, and asks you to choose.
`contents` also names each one's folder. To get the room back, remove a folder once the cluster lists none of the snapshots in it.

A snapshot that was deleted after the backup is listed again, though its data is gone. Restoring it, or deleting another snapshot, shows that it is damaged. Delete it once more. Each VM's next snapshot is sent whole.

A cluster that was made anew with `init` has another key. It can use the old repository, and leaves the old snapshots alone. To reach those, give `--key` a backup or the saved key of the old cluster.

## Limits

- A request to a bucket is tried again for 30 s, unless the server refuses it for good. One attempt may take 30 s. Each controller signs at most 10,000 requests a second.

- The log remembers 1,000 series of each tenant for late writes. Beyond that it forgets the one that has been swept most often.

## Snapshots from before 0.6.0

Those were stored with no key. After the upgrade, hosts encrypt them in the background, and they can be restored and deleted all the while. That reads and writes each object once, and takes up to 1 GiB of further room for each of 16 hosts.
`palisade snapshot-repository show` counts the series that are left, and says what holds one up. Until its series is done, a VM's next snapshot is sent whole.

A damaged object stays as it is, and so does its snapshot's manifest, until you mend it or delete the snapshot. So does a series that the cluster does not list, which `contents` marks as not encrypted.
