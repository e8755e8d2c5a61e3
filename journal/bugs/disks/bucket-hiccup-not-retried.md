# One broken connection failed a whole restore

The design review of 0.4.0 found it (`bucket-hiccup-not-retried`). A body that broke off failed a restore at once, and 8 s of `SlowDown` failed a snapshot, though the manual allowed 30 s.

Retries were left to minio-go, which gives up after about 4 s, and never retries a body. Its retries are now off. The bucket says which faults may pass, and `Repository.request` tries those again for 30 s.

The loop lies outside `settling`, which never breaks a write off. Inside it, a snapshot that was called off would have gone on retrying. A host's look and `contents` try for only 5 s, so that a mistyped address is still reported soon.

The cost is that a bucket which is down fails a snapshot after 30 s, where it took 4. The tests are `TestOneBadAnswerFailsNoSnapshotAndNoRestore` and `TestAPassingFaultIsSatOutForHalfAMinute`.
