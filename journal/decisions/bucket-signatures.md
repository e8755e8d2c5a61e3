# Who holds the bucket's key

In 0.4.0 every host of real guests had the secret key in its memory. A host is revoked when it is stolen or broken into, and it then kept every tenant's snapshots within reach until the operator changed the key by hand.
A revocation had to end that by itself, with any server that speaks S3, and for the snapshots that are stored already.

| option | verdict |
| --- | --- |
| Have `status` fail until the key is changed | Rejected. It is still a step by hand, and the data is open meanwhile. |
| Change the key through the provider's API | Rejected on paper. S3 has no such call, and the cluster would need a key that makes keys. |
| Short-lived credentials from STS | Rejected on paper. Not every server has STS, and those that do need a role, so the default would stay unsafe. |
| Give hosts the day's derived signing key | Rejected on paper. It needs no request to a controller, but opens the whole bucket, and can sign URLs that last a week. |
| Encrypt each series under a key from the log | Rejected on paper. It is the only one that helps a folder. But a revoked host could still delete everything and read all older snapshots, and `extract`, which must work when the cluster is lost, would need a key that can be lost with it. |
| Send the data through the controllers | Rejected on paper. They would carry every byte. |
| Controllers sign each request | Chosen. |

## How it works

The host runs the same library as before, with a key that is worth nothing. Its transport sends each request's method, URL and headers to a controller, and puts the answer in place of the signature.
The controller makes a linearizable read, so one that is cut off signs nothing. It signs only for a host that the log admits, and only within the series that the host is taking, sweeping or, for reading, restoring.
So a host that is broken into cannot read the rest before it is revoked either, nor lay in signatures for it.

A parameter or a header can turn a request of S3 into another, such as a copy or a change of policy. So both are held to lists of what hosts use.

A signature in the header is good for the 15 minutes that S3 allows clocks to differ by. A presigned URL could be shorter, but a controller's clock that is a minute slow would then stop all snapshots.
What a revoked host has left is thus requests, for at most 15 minutes, about series that it was working on anyway.

An outage of the controllers is no fault of the repository. Work waits for it without limit, and a host's look reports nothing. Otherwise every outage of five minutes would have ended with a command from each host.

## What it costs

- One round trip to a controller, and one read there, for each object of up to 1 MiB. On three shared cores with three controllers and SeaweedFS, that was lost in the noise: three snapshots of 200 MiB took 2.8 to 3.6 s before, and 1.8 to 2.2 s after.
- A host has two signatures on their way at most, so a round trip of 5 ms would hold it to 400 objects a second. A controller gives at most 10,000 a second. Neither has been tried with a large fleet.
- One TLS handshake for each host's look, every five minutes.
- Snapshots and restores in a bucket stand still while there is no quorum, and a running guest's scratch file grows meanwhile.
- A wrong key that is set now fails the snapshots that are under way, and a change of address the restores.

## Folders

**Superseded by [the snapshots' keys](snapshot-keys.md).**

A folder is mounted by the operator, and its server decides who may do so. Palisade hands out nothing that it could take back, and a hostile host would not obey an order to unmount. [Encryption would lose snapshots](../bugs/disks/folder-readable-by-revoked-host.md).
