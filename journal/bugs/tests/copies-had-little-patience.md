# Tests of copies that resume had 600 ms to do so

**Found by** a review of the tests that keep real time. No run is known to have failed.

**Cause.** The fixture of `transfer` cut every host's patience from 15 s to 200 ms, which is tripled for a frozen disk. Two tests break a copy off and expect it to resume, and a busy machine could have made those give up.

**Fix.** Only the two tests of giving up have the short patience. No assertion has changed.

**Test.** `TestACopyThatBreaksOffGoesOnFromThere` and `TestARescueDiskMovesWithItsVMsOwn`.
