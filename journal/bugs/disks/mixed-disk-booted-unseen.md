# A disk that was copied over a guest booted with no crash shown

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Two leads of a model tester of guests' disks. Both showed on the real programs.

**How it showed.** A disk was copied over a guest that was still shutting down, for a stop or a reboot. Nothing said so, and it booted on a mix of the copy and its own last writes.
And a slow copy crashed a running guest, as it should, but brought an old `guest.json` afterwards. The next agent booted the mixed disk unasked.

**Cause.** The crash was noted only in the record, which a copy writes over, and only by a poll of a guest that was not stopping.

**Fix.** Whenever a QEMU ends, the agent looks once more, and counts a copy that is still under way too. It notes a copy in the file `replaced`, with the boot that crashed for it. An agent believes that file over the record.
If no crash has been shown for the copy, the next boot crashes, before QEMU starts. The start after that boots, as after any crash.

At first a crash counted as shown once the host had noted it. Two model testers hid one behind a stop or a reboot, which outdates the report, and had a late mount start the crashed boot again.
A host cannot know whether its report was logged. So the state keeps the last boot that it had as crashed, and the spec tells the host.
A `cp --remove-destination` also replaces the file that QEMU locks, so the crash was put down to QEMU's death, and the next start crashed too. Any crash at which a copy is found now has the copy as its reason (`TestACopyThatReplacesEveryFileCrashesOneBoot`).
With the agent away, such a copy showed no crash at all. The next agent now finds that QEMU by its port (`TestACopyOverARunningGuestIsSeenByTheNextAgent`).

**Tests.** `TestACopyOverAGuestThatShutsDownCrashesItsNextBoot`, `TestACrashByACopyOutlastsTheRestOfThatCopy` and `TestACopyCrashesEveryBootUntilOneCrashIsShown` in `qemu`; `TestAHostIsToldWhichCrashWasShown` in `state`.

**Cost.** That start crashes even if the copy has been made again meanwhile. A restore may forget that a crash was shown, and one more start then crashes. A number more in each VM's record.

**After a restore, it crashed twice.** Found by a model tester of disks. The guest ran under a boot of the lost history, and its crash was logged under the backup's lower number.
A logged crash now covers every number before the next boot (`TestARestoredGuestsCrashIsShownWhateverBootItRanUnder`).

**What is left.** Until the controllers' upgrade is finished, the state must stay that of 0.3.0, which keeps no such number. Any later boot then counts as an answer to the crash (`TestKnownOldControllersLetARebootHideACopy`).

**Rejected.** Crashing one more boot after every copy would make an operator who has seen the crash start the VM twice. Refusing the disk until it is copied again needs a way to tell a new copy from the end of the old one, and the watch ends with QEMU.
