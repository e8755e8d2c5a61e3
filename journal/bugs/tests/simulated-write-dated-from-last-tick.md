# A simulated leader handed over though its disk was quick

**How it showed.** Seed 1243 of the runs with public calls broke Bounded wait: a change took 8.1 s. The lead had changed with no fault, which began the wait for a host's old lease again.

**Cause.** The leader had timed its last two writes at 26 ms or more, and then stood idle for half a second, so it handed over. No simulated sync takes over 5 ms.
Package `memory` took no time with a proposal, and so dated its write from the last tick or message, up to 25 ms too early. The daemon reads its clock for every step, and never had this fault.

**Wrong guesses.** Lost heartbeats, and a stray copy of an old probe.

**Fix.** A proposal in memory takes the time. The checker is unchanged, so a wait that a needless change of leader has caused still fails a run.

**Test.** `TestAWriteIsNotTimedFromBeforeItsProposal`.
