# An agent could not be restarted while its store hung

Found by a model tester of disks, before the release.

**How it showed.** A store was frozen under an idle guest. No signal ended the agent, and each new one found the folder locked. The lease ran out, and all the host's VMs were unreachable.

**Cause.** The agent itself wrote to the store all the time: its trial, and each guest's pulse. No signal ends a thread in such a write.

**Fix.** A child makes the trial's write, and an agent that ends does not wait for it. The agent writes a pulse only if the guest's sentry has not since it last looked. A sentry that hangs in its write holds the lock that the agent's would need.
A new agent also no longer tries to make a link that exists.

**Cost.** One short process every 5 s on each host of guests.

**What remains.** The agent still writes as it makes, starts, stops or moves a disk, and for a guest whose sentry is not at work. A store that hangs then traps it.

**Tests.** `TestAWriteThatHangsDoesNotHoldAnAgentThatEnds` and `TestAnAgentWritesNoPulseWhileASentryDoes`. `TestKnownAnAgentItselfWritesThePulseOfAGuestWithNoSentry` shows one write that remains.
