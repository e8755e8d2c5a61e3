# Large changes depose the leader on slow links

Bug 57. Found by a model tester of the store.

**How it showed.** On links of 100 Mbit/s, one tenant's 6 MB policy files caused election after election, and another tenant got 503.

**Cause.** Heartbeats shared a connection with entries, and waited a second behind each.

**Fix.** Heartbeats, their answers and the probes of speed have a connection of their own. A replica of 0.3.0 reads it like any other.

**Test.** `TestHeartbeatsWaitForNoEntry` holds two megabytes in mid-flight, and sends heartbeats after them.
Its first form had a leader confirm a read meanwhile, and failed on a busy machine that deposed that leader by itself.

**Cost.** One more connection each way between two controllers.

Its other half is [slow voters](bug-slow-voters-elect-nobody.md).
