# A guest that waited for a census was billed

Found by a model tester of the operator's tools, before the release.

**How it showed.** After a power cut and a restore, one host lacked its store, so no guest booted. Each was billed its CPUs and memory meanwhile, and `vm show` did not say what it waited for.

**Cause.** A host said nothing of such a VM, so the backup's last word, that it ran, still held.

**Fix.** The host says that the guest is off and waits. The log keeps only that it is off, so a start that waits for it does not fail. The VM gives the reason.

**Cost.** Each such VM takes one more report.

**Test.** `TestAGuestThatAwaitsACensusIsNotBilledAndSaysWhy`.
