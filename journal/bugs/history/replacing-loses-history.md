# Replacing the controllers loses the history

[Bug 36](../../bug-numbers.md). Found by a model tester of the store.

**How it showed.** Three controllers were replaced in turn, by the manual, faster than 300 MB could be copied. `status` passed each time.

**Cause.** Nothing waited for the copy.

**Fix.** A controller is *copying* from when it has a new gap until all others have said that they have nothing for it, and `status` asks each. `controller remove` first asks the one that is leaving, which may run 0.3.0, for anything in the gaps of the one that serves the request, and refuses if there is.

**Tests.** `TestAControllerStaysUntilItsHistoryIsCopied`.

**Cost.** `status` makes one more request to each controller, and is unhealthy for as long as a copy takes. A controller that cannot be reached is removed as before.
