# A slow host got new VMs a minute after it was drained

Found by a model's review of the limits that the manual admitted.

**Cause.** Only late changes counted as evidence, and none concerns a host with no VM.

**Fix.** A request for a lease says how long the last one took. A host that is marked slow stays so while a third of those take over 150 ms. They mark no host by themselves, since slow controllers lengthen them too.

**Rejected, on paper.** To keep the mark until the host is prompt with changes. A mended host would get no VM, and so no change, for ever.

**Cost.** The hosts' protocol has one more field.

**Left.** A host that is slow only under the load of its VMs, or only to apply a change, looks sound once it is empty (`slow-host-reopens`). It gets VMs again, and is marked again after a minute of late changes. An empty host applies nothing, so only a trial load could tell it from a mended one. That has not been built. `TestKnownAHostThatIsSlowOnlyToApplyIsReopenedOnceItIsDrained` shows it.

**Test.** `TestASlowHostThatNoChangeConcernsStaysClosedWhileItRenewsSlowly`.
