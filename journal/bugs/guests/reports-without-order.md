# Old reports and old numbers passed for new

[Bug 66](../../bug-numbers.md). Partly known; found by model testers of guests, of the packet path, and with a record of requests.

**How it showed.** A crashed VM showed as `running` once a paused follower, or a replayed datagram, logged an old report. `vm start` failed with the last boot's crash. A restore rebooted guests that had been rebooted since the backup. An agent's restart brought back `at-flow-limit`.

**Causes and fixes.**

- Reports had no order. Each is now logged with its session and its request's time on the host's clock, which agents of 0.3.0 send too. One that is older than the last, or of a session that is not live, changes nothing. Notes about the host are ordered alike. A status that came back to the logged one is logged again, or the one in between could still arrive.
- A new boot's number was saved beside the old crash. A guest now counts as failed until its start is complete, and so is started again.
- Any other boot number meant a restart. A restored VM now keeps running under a higher one, if its size is the same. Its next number jumps at random, so that it is none of the lost history's.
- The filter's counters do not say when they grew. The agent now leaves that in `data/refusals.json`, and without it takes its first reading as old.

**Test.** `TestAnOldReportChangesNothing` and `TestARebootAfterARestoreHasANumberOfItsOwn` in `state`, `TestAStartThatIsCutShortLeavesNoOldCrash` in `qemu`, `TestWhatAnAssignmentDoesToADisk` in `agent`, and `TestARestartNeitherEndsNorRenewsTheMark`.

**Cost.** An agent's restart logs its VMs' statuses once. After a restore no VM shows a status until its host has reported. A guest that 0.3.0 started has no recorded size, so a restore may still reboot it once.
