# Large changes depose the leader on slow links

[Bug 57](../../bug-numbers.md). Found by a model tester of the store.

**How it showed.** On links of 100 Mbit/s, one tenant's 6 MB policy files caused election after election, and another tenant got 503.

**Cause.** Heartbeats shared a connection with entries, and waited a second behind each.

**Fix.** Heartbeats, their answers and the probes of speed have a connection of their own. A replica of 0.3.0 reads it like any other.

**Test.** `TestHeartbeatsWaitForNoEntry` holds two megabytes in mid-flight, and sends heartbeats after them.
Its first form had a leader confirm a read meanwhile, and failed on a busy machine that deposed that leader by itself.

**Cost.** One more connection each way between two controllers.

## What was left

On a busy machine the same case still gave the other tenant 503 now and then, or changed the leader. Counting each controller's bytes showed three causes. None was an outpaced controller.

| cause | fix | test | cost |
|---|---|---|---|
| A write with no answer after 700 ms was proposed again. A file of 6 MB needs 900 ms, so the leader sent 24 MB for each, not 12. | It waits 700 ms more for each megabyte. | `TestALargeCommandIsNotSentAgainAsSoonAsASmallOne` | A write of over 2 MB that a broken connection loses gets 503, and its client repeats it. |
| A leader that looks for the end of a follower's log repeats its question, with the next entry, for each answer to a heartbeat. Those now overtake entries, so after an election it queued copies for over 10 s. | The question carries at most 4 KB of entries. | `TestAFollowerThatIsBehindIsSentALargeEntryOnce` | One more round trip for a follower that is behind after an election or a restart. |
| The entry filled the leader's link, so its round trips grew to 35 ms, and it handed over to a voter whose link was idle. | While an entry of over 1 MB is uncommitted, a commit time of under 200 ms is not held against the leader. | `TestALeaderStaysWhileALargeEntryFillsItsLink` | A leader that is slower by less hands over only between such entries. |

The log is one line, so a small change still waits for one large change ahead of it: about a second in this case.

Its other half is [slow voters](slow-voters-elect-nobody.md).
