# A lone controller never found that its memory had changed

Left by [the comparison of records](differing-replica-never-halted.md), and listed within `altered-memory`.

**How it showed.** With a bit flipped in a rule, a lone controller served the wrong rule for good, and `status` was healthy. Two voters saw that they differed, but not which was wrong.

**Cause.** Only a vote could find a change.

**Fix.** A frozen state never changes, and shares with the live one every record that no command has replaced. So with fewer than three voters, a controller keeps the state that it last sampled. It fingerprints that again at the next sample, and halts if the two sums differ.

**Rejected, on paper.** To compare two samples of one version. That works only while the log is idle.

**Cost.** Such a controller takes two fingerprints for each sample, and keeps the records that 15 s of commands have replaced.

**What is left.** The record is served until the next sample. To end that, each use of a record would have to check it, and so would each use of what was made from it, down to the buffer that is sent. Memory can fail after any such check, so software only narrows that time. A record that is altered before its first sample is not found: `TestKnownALoneControllerMissesAChangeBeforeARecordsFirstSample`.

**Tests.** `TestALoneControllerHaltsOnlyIfItsMemoryChanges`. Against false alarms, `TestASaveAndLoadAfterAnyCommandChangesNothing` now checks that no command changes an earlier state's fingerprint.
