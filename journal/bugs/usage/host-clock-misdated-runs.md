# A step of a host's clock billed a stopped VM

Found by a model tester of the core, with the case `host-clock-bills-stopped-vm`. No release has it.

**How it showed.** An agent started while its clock was 60 s fast. The clock was mended, and the agent restarted. For the next minute the host's own record billed a stopped VM, and not a running one, with no gap.

**Cause.** Each agent dated its runs from the time of day at its own start, and moved all the runs that it had, its predecessors' too, by its own distance from the controllers.

**Fix.** The file says how far the tally's clock was from the time of day, so the next agent goes on with the same clock. That leaves a step between two agents, as in a reboot.
It shows as a clock that has run backwards, or whose distance from the controllers has changed by over 5 s. All the time before that agent then counts as unwatched, and is reported as unknown.

**Left.** A step of under 5 s between two agents cannot be told from a slow call, and moves the earlier runs by as much.

**Test.** `TestAStepOfTheHostsClockMisdatesNoRun`.
