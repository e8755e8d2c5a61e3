# A host that cannot be called never finds new controllers

Found by a model tester of the core, with the case `uncalled-host-never-returns`. **It is open.** 0.4.0 called no host at all.

**How it shows.** A host is off through a restore, and while every controller is then replaced. It stays dark once it starts. So does one that was enrolled, and had never started.

**Cause.** Controllers call a host where it last joined from. A restore forgets that on purpose, since a trial restore would otherwise draw hosts from their cluster for good.

**Why it stays.** A cure must tell a real restore from a trial, and needs an address for a host that has never joined. None was tried. The manual gives the way round.

**Test.** `TestKnownAHostThatHasNotJoinedSinceARestoreCannotBeCalled`.
