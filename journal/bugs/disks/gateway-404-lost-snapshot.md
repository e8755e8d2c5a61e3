# One 404 from a proxy made a sweep delete a snapshot's data

The design review of 0.4.0 found it (`gateway-404-loses-snapshot`). After a restore of the cluster, a proxy answered one request for a newer snapshot's manifest with a plain 404.
The sweep of an older snapshot then deleted the chunks that the two shared. The same 404 to a `DELETE` counted as a deletion.

minio-go makes up the code `NoSuchKey` for any 404. One error stood for "missing", "corrupt" and "some server said 404", and a sweep passed over a snapshot that the log did not know on any of the three. Those are the snapshots that nothing else protects.

A read is now present, absent or unknown:

- An object is absent only if the server says `NoSuchKey` in S3's XML, and a listing lacks it too.
- A sweep passes over only what is absent. It stops at what is corrupt too, since the bytes may be a gateway's.
- No answer to a `DELETE` is believed. The folder is listed again, and must show nothing left.

The first plan was only to tell the made-up code from the real one. Reading the library further showed three more ways. It decodes a page of HTML with status 200 as an empty listing, which hid the newer snapshot just as well.
Such a page passed for the repository's mark, of which one byte was read. And any 200 to a `PUT` counted as stored. A listing must now have `IsTruncated`, the mark its text, and a write an `ETag`.

It costs one listing for each absent object, and one more for each folder in which a sweep deletes. A corrupt snapshot that the log has forgotten now holds up the deletion of earlier ones of its series, until the operator removes the object that the agent's log names, or its manifest.

`TestNoAnswerToAnyRequestMakesASweepLoseDataOrLeaveAny` gives each of nine bad answers to each request of a sweep in turn, over HTTP.
