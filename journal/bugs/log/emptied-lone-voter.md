# A lone voter that loses `data/` founds an empty cluster

Found by a model tester of the operator's tools.

**How it showed.** The only voter's `data/` was emptied, as the manual advised for a corrupt disk. It began a new cluster and said "healthy". The first operator's token, long revoked, worked again.

**Cause.** A founder proposes the first command whenever its state has no epoch, and nothing outside `data/` said that the cluster had begun.

**Fix.** That of [an old disk](old-disk.md): the note of the last applied entry outlasts `data/`, so the voter refuses to start and names the way out.

**Test.** `TestALoneVoterDoesNotStartOnAnOldDisk`, which empties the folder too.

**Cost.** None beyond that fix's.
