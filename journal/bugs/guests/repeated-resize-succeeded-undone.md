# Repeating a resize that the guest had ignored succeeded

Found by a model tester of the clients.

**How it showed.** `vm update --memory` failed after a minute. The same command then succeeded, and the guest kept its old size.

**Cause.** The edit compared only with the size that was wanted, and so asked for nothing.

**Fix.** It waits for a guest that has yet to restart, and so fails as the first did.

**Test.** `TestAResizeIsNotConfirmedWhileTheGuestHasItsOldSize` in `state`.
