# An agent could not be restarted while its store hung

Found by a model tester of disks, before the release.

**How it showed.** A store was frozen under an idle guest. No signal ended the agent, and each new one found the folder locked. The lease ran out, and all the host's VMs were unreachable.

**Cause.** The agent itself wrote to the store all the time: its trial, and each guest's pulse. No signal ends a thread in such a write.

**Fix.** A child makes the trial's write, and an agent that ends does not wait for it. The agent writes a pulse only if the guest's sentry has not since it last looked. A sentry that hangs in its write holds the lock that the agent's would need.
A new agent also no longer tries to make a link that exists.

**Cost.** One short process every 5 s on each host of guests.

**What that missed.** A second tester found that each new agent wrote as it started, to tidy the cache of images and to raise the store's generation. So the second restart was trapped, and `status` stayed healthy, since the driver never opened.
An agent now tidies only if something is left, raises only after a trial has returned, and reports a driver that takes 30 s to open. It never writes a pulse: it starts a sentry for any guest that has none, which also gives a guest from before the upgrade its anchors. With one writer, the header needs only one count.

**What remains.** The agent still writes as it makes, starts, stops or moves a disk, and reads at each survey. A store that hangs in one of those traps it. Only a child that did all of the store's work would end that, which is too large a change beside the bug.

**Tests.** `TestAWriteThatHangsDoesNotHoldAnAgentThatEnds`, `TestANewAgentWritesNothingToAStoreThatHangs`, `TestAStoreThatHangsAsTheDriverOpensIsReported`, `TestAnAgentWritesNoPulse` and `TestAGuestWhoseTrimmerEndsGetsAnother`.
`TestKnownAnAgentItselfWritesToAStoreThatMayHang` shows one write that remains.
