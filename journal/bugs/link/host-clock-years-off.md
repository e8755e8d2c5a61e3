# A host whose clock is two years behind cannot pull

[Bug 58](../../bug-numbers.md), the second half. Found by a model tester who read the code against its libraries.

**How it showed.** The host kept its lease but started no VM, and was dark after its agent's restart.

**Cause.** It judged controllers' certificates, which reach a year each way, by its own clock. It would also never have renewed its own.

**Fix.** It judges them at the time when its own certificate was issued. It renews that when its clock is 30 days from then, in either direction.

**Test.** `TestAHostsClockMaySayAnything`.

**Cost.** A host takes a controller's certificate until its own is renewed, which may be a month past the end of the other. A host whose clock stays wrong renews every hour.
