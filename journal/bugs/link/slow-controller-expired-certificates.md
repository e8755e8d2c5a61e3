# One slow controller gave hosts expired certificates

Found by a model tester of the core, with the case `slow-controller-expires-host-certificate`. 0.4.0 has the same code.

**How it showed.** One controller of three was a year slow as renewals came due. Its hosts replaced good certificates with expired ones, and stayed dark after their next boot.

**Cause.** A certificate was dated by its issuer's own clock, and a host saved whatever it was given.

**Fix.** Enrolments and renewals are dated by the time that the controllers agree on. That can be wrong too, so a host also keeps its certificate if the new one would end sooner, and says why.

**Test.** `TestASlowClockShortensNoCertificate`.
