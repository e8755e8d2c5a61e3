# A witness's fast clock ended another host's wait early

[Bug 24](../../bug-numbers.md), its second half. Known: the simulation found it (seed 5101738), and de412ac made it an assumption.

**How it showed.** A witness's clock ran at 1.5 times the true rate, and a host that it had vouched for kept its lease for 0.7 s after the wait.

**Cause.** The leader took the age that a witness gave its last vouch for true time.

**Fix.** A witness also sends the reading of its clock that its ages count back from, and every request has one already. The leader notes when each reading came.
A vouch is dated by the arrival of the first reading that is no earlier than it. That needs only a clock that never goes back, whatever its rate.

**Tests.** `TestAWitnessesClockNeitherShortensNorLengthensAWait`. The simulation's seeds again run a clock fast while it vouches.

**Cost.** A wait that counts from a vouch is longer by the time to that witness's next message: a quarter second, or until it is heard again. So is the wait after an election.
The leader keeps 10 s of readings for each host, and a witness's acknowledgement has about 22 bytes more. An agent of 0.3.0 sends no reading, and its ages are trusted as before.
`model.Clocks` still describes that older arithmetic.

**Not taken.** Counting from the fence, as 0.2.3 did, makes every wait 9 s. Asking one more witness than blocks a majority bears one wrong clock, but no longer two dead witnesses.
