# An agent could not start once its pins were removed, nor repair a renamed gate

Two leads in the list of bugs, under "Packets".

**How it showed.** In tests. With `palisade0` renamed, every repair failed. With `/run/palisade` removed while the agent was away, and the old switch kept alive as a guest's tap keeps it, the agent could not start.

**Cause.** The repair looked only for the switch's end of the pair. And the old switch's tunnel kept its UDP port, where no name led to it.

**Fix.** The pair is made again unless both ends have their names. An agent that finds no pinned switch follows `palisade0` to the old one, and deletes its tunnel.

**Tried and failed.** To move the old switch's ports to the new one. Linux deletes a device in a namespace that it knows only by number, but does not move one from there.

**Tests.** `TestARenamedGateIsReplaced` and `TestAnAgentStartsBesideASwitchThatHasLostItsPin`.

**Cost.** None.

**Left.** Guests whose taps are in the old switch have no network until they are rebooted. If `palisade0` was deleted too, nothing leads to the old switch, and the guests must be ended before the agent can start.
