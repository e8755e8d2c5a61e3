# One bad bit makes a replica drop a committed change

[Bug 34](../../bug-numbers.md). Found by a model tester of the store.

**How it showed.** A bit flipped in the type of a follower's record of its vote. The follower started, and a token that had been revoked worked there.

**Cause.** The log library's checksum covers a record's content and not its type. The vote read as an empty entry, which replaced the last committed one.

**Fix.** At a start, each record's content must be what only its type has: no unknown field, a term in a state, and data in an entry that is not a plain one.
Damage in the last synced write still looks like a tear, and is cut off. It can no longer lose a change unseen: a replica [notes what it has applied](old-disk.md), and a lone voter that lacks it refuses to start.

**Test.** `TestARecordWithAnotherTypeIsNeverServed` gives every record of a log every other type.

**Cost.** A start reads the log once more. The format is unchanged.

**Not taken.** A checksum of our own inside each record would change the format, and leave the logs of 0.3.0 unchecked.
