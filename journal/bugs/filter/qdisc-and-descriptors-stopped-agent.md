# Another qdisc, or a lack of descriptors, stopped the agent

The filter's part of [bug 47](../../bug-numbers.md). Found by model testers of public reports and of the packet path.

**How it showed.** With an `ingress` qdisc on `palisade0`, the agent ended at every start. With no file descriptor to spare, it panicked.

**Cause.** Linux does not replace one kind of ingress qdisc with the other. And a thread that had visited a namespace opened a file to learn whether it had to come back.

**Fix.** The device is the agent's, so a qdisc or a filter that is in its program's way is removed. The way back from a namespace opens no file.

**Tests.** `TestWhatIsInTheProgramsWayIsReplaced` and `TestAThreadComesBackWithNoFileToSpare`.

**Cost.** An operator's shaper on the way in at `palisade0` must use the agent's `clsact` qdisc.
