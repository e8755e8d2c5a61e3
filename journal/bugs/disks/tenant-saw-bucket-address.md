# A tenant saw the bucket's address in an error

The design review of 0.4.0 found it (`tenant-sees-bucket-address`). When the server hung up, a snapshot's problem and the tenant's trail held the whole URL, with the bucket and its prefix.

Errors were cleaned by listing the wrappers to take off. minio-go copies the URL into a new error when it meets an `EOF`, and whatever was not recognised passed.

Only known causes pass now, in this package's own words: an errno, a code of S3 that has only letters and digits, and a few others. Anything else points to the agent's log, which has the object's key and the library's words.
The original error is not wrapped, so no caller can dig it out by `errors.As`. `contents` and `extract` are the operator's, and print it.

It costs nothing. Problems and entries that 0.4.0 has logged keep their text. The test is `TestNoAnswerPassesForAStoredObjectOrShowsATenantTheAddress`.
