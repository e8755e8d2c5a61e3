# A read error showed the host's path

Found by a model tester of guests, with a bad sector under a disk's file.

**How it showed.** A failed snapshot's problem and an export's error said `read /…/qemu/guests/vm-…/base: input/output error`. The API gives a tenant the same text as an operator.

**Cause.** The error was made a refusal's text, where `transfer.Cause` could no longer take its path out.

**Fix.** `refuseFor` keeps only the file's name. A host's answer to any other failed request for a disk goes through it too.

**What that missed.** A model tester of the fix found the path in the reason of a VM whose start had failed, as `start-error-shows-path`. The driver now takes the store's folder out of the errors of a start, and of reserving and making a disk.

Another model tester then made `qemu-pulses/` read-only, and a failed start named that folder in full, as `start-error-shows-pulses-path`. It lies beside the store, so the driver now takes out the agent's folder too.

**Tests.** `TestAFileThatCannotBeReadIsNamedWithoutItsFolder`, `TestAFailedStartDoesNotSayWhereTheStoreIs` and `TestAReasonDoesNotSayWhereTheAgentsFolderIs`.
