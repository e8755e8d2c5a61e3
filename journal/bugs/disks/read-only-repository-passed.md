# Work went to hosts that could not use the repository

The trials of 0.4.0 found two cases. A host whose mount was read-only counted as healthy, and kept deletions that any other could have done (`read-only-repository-passes`). And clones went to a host that was known to lack the mount, again and again, since it was the emptiest (`clone-placed-without-repository`).

A host's look only read the mark, and placement did not read the result of the look.

Each look now also writes and deletes a small object. To count a host that fails this as lacking the repository would have been a worse bug: in a full repository no host could write, so none would sweep, and nothing could make room.
So the host reports `ReadOnly`. It still restores, and it sweeps if no host can write.

A host that does not reach the repository is in a class of its own for placement, which clones do not fit. A test inside the search would have visited every such host for each clone.

It costs one `PUT` and one `DELETE` for each host every five minutes. The tests are `TestAWatchNoticesThatItCannotWriteOrDelete`, `TestAHostThatCannotWriteSweepsOnlyIfNoneCan` and `TestACloneGoesOnlyToAHostThatReachesTheRepository`.
