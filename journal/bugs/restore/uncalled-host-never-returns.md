# A host that cannot be called never finds new controllers

Found by a model tester of the core, with the case `uncalled-host-never-returns`. It is fixed for most restores, and **open** for the rest. 0.4.0 called no host at all.

**How it showed.** A host was off through a restore, and while every controller was then replaced. It stayed dark once it started. So does one that was enrolled, and had never started.

**Cause.** Controllers call a host where it last joined from. A restore forgot that on purpose, since a trial restore would otherwise draw hosts from their cluster for good.

**Fix.** A restore keeps those addresses aside, and they are called once most of the backup's hosts have rejoined. Hosts that are enrolled afterwards do not count, so a trial with hosts of its own calls nobody.

**What failed.** That alone did not pass the case: three calls reached the host, and it ignored them. An agent heeded a call only while it was asking for keys, and this one still had the old epoch's in its filter. The case's control had passed all the same. Now a stranger's call makes an agent doubt its keys, if its own controllers are silent. The host then came back in 8 s.

**What is left.** Nobody is called while half or more of the backup's hosts are away. Nor is a host that has never joined, since enrolment does not give its agent's port. The manual gives the way round.

**Tests.** `TestAHostIsCalledOnceMostOfABackupsHostsHaveRejoined` and `TestAHostThatHasKeysAnswersACallOnceItsControllersAreSilent`. `TestKnownAHostThatHasNeverJoinedCannotBeCalled` shows what is left.
