# A guest that ran on in a replaced store lost its later writes

*Superseded by [The store is sealed](../../decisions/store-seal.md).*

Found by a model tester of [the fix that puts an accepted store ahead](replaced-store-booted-after-accept.md), and then shown on real processes.

**How it showed.** A copy was mounted over the store of a running guest, and the operator accepted it. `status` was healthy while the guest wrote on in the hidden store. Its next boot was from the copy, without the writes that it had synced since the acceptance.

**Cause.** The agent gives such a copy generation zero, but an acceptance makes the log forget the disk's generation, and nothing told it again.

**Fix.** While a guest runs on another file than the one in its place, the host reports that file's generation, so the copy is behind the log again. The store also has a problem that names the VM. This holds for a copy of the guest's folder too. Ending the guest at the acceptance was rejected, since its files may be the only good ones.

**Cost.** To boot the copy, the operator must accept the store again once the guest is off. Until the guest is off, its disk is neither moved nor saved, and its host takes no new VM.

**What remains.** If the guest ends before its host's first report after the acceptance reaches the log, the copy boots. `status` has then failed for as long as the guest wrote. The same goes for a copy that takes no writes until the guest has ended, and so is never given generation zero. A guest that a release before 0.4.0 started has no generation to report.

Another tester found that a read-only copy which turned writable under its guest already needed a second acceptance, as `accepted-read-only-disk-is-disowned`. That is now the rule for any copy, and the manual says so.

**Tests.** `TestAnAcceptedStoreTellsOfAGuestThatRunsOutsideIt` and `TestAnAcceptedCopyStaysOldIfItsGuestWritesOnElsewhere`.
