# A test of the trail retried for ever

**Found by** a review of what 0.4.0 weakened.

**How it showed.** `TestEntriesThatAreLeftOutEndAPage` repeated its request for as long as the answer was `unavailable`. If a slow controller again timed out on one page at every attempt, the test would hang or pass by luck.

**Cause.** The fix of that bug had no test of its own.

**Fix.** The retries end after a minute, and a test makes each record slow to read.

**Test.** `TestAPageThatIsSlowToReadEndsEarly` fails if a page has no limit of time.
