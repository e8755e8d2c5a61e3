# The mutant that books a batch twice survived

**Found by** `make mutants`.

**How it showed.** `usage-batch-booked-twice` passed the three seeds of `TestNothingIsCountedTwiceOrLostUnnamed`. A run some commits earlier had caught it.

**Cause.** It needs a host to be asked between a sheet's booking and its commit. We did not find out whether those commits or the order of goroutines kept the seeds from that.

**Fix.** The mutant now has a test that makes just that happen. The seeds are unchanged, and caught the two other mutants that rely on them in five runs of five.

**Test.** `TestABatchThatIsOfferedAgainIsBookedOnce`.
