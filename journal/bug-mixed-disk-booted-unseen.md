# A disk that was copied over a guest booted with no crash shown

Two leads of a model tester of guests' disks. Both showed on the real programs.

**How it showed.** A disk was copied over a guest that was still shutting down, for a stop or a reboot. Nothing said so, and it booted on a mix of the copy and its own last writes.
And a slow copy crashed a running guest, as it should, but brought an old `guest.json` afterwards. The next agent booted the mixed disk unasked.

**Cause.** The crash was noted only in the record, which a copy writes over, and only by a poll of a guest that was not stopping.

**Fix.** Whenever a QEMU ends, the agent looks once more, and counts a copy that is still under way too. It notes a copy in the file `replaced`, with the boot that crashed for it. An agent believes that file over the record.
If no boot has crashed for the copy, the next one does, before QEMU starts. The start after that boots, as after any crash.

**Tests.** `TestACopyOverAGuestThatShutsDownCrashesItsNextBoot` and `TestACrashByACopyOutlastsTheRestOfThatCopy`.

**Cost.** That start crashes even if the copy has been made again meanwhile.

**What is left.** If the copy and a `vm reboot` both come while the agent is away, it crashes the old boot and at once starts the new one (`TestKnownARebootThatWaitedForTheAgentHidesACopy`). The driver cannot tell that start from one that answers the crash.
Crashing one more boot after every such takeover would make an operator who has seen the crash start the VM twice. Refusing the disk until it is copied again needs a way to tell a new copy from the end of the old one, and the watch ends with QEMU.
