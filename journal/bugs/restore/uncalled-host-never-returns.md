# A host that cannot be called never finds new controllers

Found by a model tester of the core, with the case `uncalled-host-never-returns`. It is **open**. 0.4.0 called no host at all.

**How it shows.** A host is off through a restore, and while every controller is then replaced. It stays dark once it starts. So does one that was enrolled, and has never started.

**Cause.** Controllers call a host where it last joined from. A restore forgets that on purpose, since a trial restore would otherwise draw hosts from their cluster for good. Enrolment does not give an agent's port.

**What failed.** In 9cfb429a a restore kept those addresses aside, and called them once most of the backup's hosts had rejoined. The case then passed in 8 s. But a model tester of that fix enrolled spare machines in a trial under the backup's names, and they counted as rejoined. The trial called a live host, and after an outage of 10 s had it for good, passing a revoked flow. That leak is worse than the hang, so the fix was undone. Not counting hosts that are enrolled again might mend it, and was not tried.

**What was kept.** An agent heeded a call only while it was asking for keys, so one that still had keys in its filter ignored it. Now a stranger's call makes an agent doubt its keys, if its own controllers are silent.

**Tests.** `TestKnownAHostThatHasNotJoinedSinceARestoreCannotBeCalled`, and `TestAHostThatHasKeysAnswersACallOnceItsControllersAreSilent`.
