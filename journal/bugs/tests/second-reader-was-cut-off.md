# The test of a stalled reader counted another reader's cut

Found when `TestAReaderThatStallsMissesNothingOrIsCutOff` failed once on a busy machine. With 14 copies on one core it failed in every run.

**Cause.** The test opened a stream only to learn the present version, and left it open and unread. If the rest took over 10 s, the controller rightly cut that stream off, and the metric counted it.

**Fix.** The test takes the version from a write. Its limits, load and assertions are unchanged.
