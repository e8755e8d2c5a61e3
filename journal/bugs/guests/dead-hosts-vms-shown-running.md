# With most witnesses down, a dead host's VMs showed `running` for good

Superseded by [operations](../../decisions/operations.md).

Found by a model tester of the core. 0.3.0 has it too.

**How it showed.** Two of three hosts lost power, or the only one did. A minute later their VM showed `running`, `vm start` succeeded, and `explain` named nothing in the way.

**Cause.** No host is fenced while most witnesses are silent, since they may be vouching for each other. A VM's status knew only whether its host was fenced.

**Fix.** Each controller lists the live sessions that none has heard for a lease. Their running VMs show as `unreachable`, `start` answers `vm_failed`, and `explain` names them. Nothing is logged, fenced or moved. A session joins the list only once the controller has followed one leader for long enough to have heard every host, and leaves it only when it is heard or ends. So an election changes no VM's state.

**Test.** `TestNoVMIsCalledRunningOnAHostThatIsNotHeard` in `api`, `TestAnElectionChangesNoHostsStanding` in `controller`, and `TestOnlyALiveSessionThatIsNotHeardIsSilent` in `rollout`.

**Cost.** VMs that run on, cut off from all controllers, show as `unreachable` too. A wait gives a host that is back a second to be heard before it fails. A controller that has just started, or loaded a snapshot, shows the last report for its first 5 s. Placement can still choose a silent host, and that create waits.

**A create failed just as its host came back.** Found by a model tester of the core. The list trails the logged report, and the command line's requests of 200 ms cut the second of grace short.
A wait that has not given the whole second now answers `wait_timeout`, and the client holds its requests for 2 to 4 s once only VMs are left (`TestAWaitTooShortToHearAHostDoesNotFailItsVM`).
So a caller that never waits over a second, as the command line of 0.3.0, gets a timeout for a dead host's VM, and not `vm_failed`.

**A host that was heard, but heard nothing, still had its VMs shown `running`.** Found by a model tester of the core, with most witnesses down and a link cut one way.
The list now also holds a session that has said for over a lease that it is dark, and has acknowledged no change meanwhile (`TestAHostThatIsHeardButStaysDarkIsSilent`). A host that is joining does not say so.
**Still open:** a dark host that has taken even one change since it went dark (`TestKnownADarkHostThatTakesChangesIsNotSilent`). Only the end of its dark requests shows that a host is back, and that takes 2 s, which is more than a wait's grace. Listing it would fail healthy creates.
