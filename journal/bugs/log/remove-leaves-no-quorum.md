# `controller remove` takes a voter that the quorum needs

Found by a model tester of the operator's tools.

**How it showed.** One follower's disk hung. The removal of the other follower was committed, and then nothing more was.

**Cause.** The leader judged the next member list by who answered heartbeats, which a voter does without its disk.

**Fix.** The leader first logs an empty entry, and logs the new list only once a quorum of that list has written it.

**Test.** The scenario "a change that would need a voter whose disk hangs is declined".

**Cost.** One more commit, and up to a tick, for each change of members.
