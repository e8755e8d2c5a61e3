# Asking a bucket for its versions

A sweep learnt of versioning by deleting a key that was not there, and looking for a delete marker. Amazon and SeaweedFS make one. MinIO of January 2025, tried on loopback, makes none.
So a sweep that began afresh there listed only visible objects, missed those that an earlier attempt had hidden, and confirmed the deletion.

| option | verdict |
| --- | --- |
| Write a trial object first, and delete that | Rejected. It is still a side effect, and a server may keep versions with no header that says so. |
| Ask for the bucket's setting first | Rejected. Keys that were made for 0.5.0's versioned buckets lack that right, and the setting can change during a sweep. |
| **Always list versions** | Chosen. The listing that confirms a deletion is then the very question. |

A plain listing stands in only on the server's own word: it answers that the bucket never had versioning, it implements neither call, or it answers the request for versions with a plain listing.
A key with neither right confirms no deletion, and the host's regular look says so. That is a new demand on keys for buckets without versioning.

An object from before the versioning has the version `null`, as every object of an unversioned bucket does. It gets a plain deletion, since deleting by id takes a further right. The next listing shows the marker, and a second round deletes both.
`TestASweepIsNeverConfirmedWhileAVersionRemains` cuts a sweep short at each request, on a server that gives no header. Neither Amazon's nor Google's service was tried.

## Amazon's names

The library replaced any name of Amazon's with the `dualstack` name of the bucket's region. One call turns that off, unless the given name is itself such a one.
It still picks the region's own name for `s3.amazonaws.com`, which is right, since that name only redirects for other regions.
