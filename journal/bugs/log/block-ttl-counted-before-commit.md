# A block's ttl counted from before its commit

Found by a model tester of the core, with the case `block-ttl-counts-before-commit`.

**How it showed.** A block of 20 s was sent just as the leader lost its quorum, which came back 15 s later. The answer was "enforced", and the block was lifted 4 s afterwards.

**Cause.** The leader dates a command when it appends it, and the end was that date plus the ttl.

**Fix.** A block now owes its ttl until a later command proves that it has been committed, and is not lifted meanwhile. That command is any confirmation of the same or a later version.
A change that hosts need not hear of has none, so the leader's next look at the deadlines logs one. If the delay is under a second, the block keeps the end that it shows, and stays that much longer.
Otherwise its end moves, and the trail says so. Adding a block again owes the ttl too, even if the end that it had seemed later.

| rejected, on paper | why |
| --- | --- |
| Refuse a command that commits late | The state machine cannot know when it commits. |
| Have each controller remember when it applied the block | A new process forgets, and lists would show an end that is not the true one. |
| Always move the end | Every block would get a second entry in the trail, and its tenant's policy another etag. |
| Only the leader's look | Controllers that stopped just after a confirmation would begin the life again at their return. |

**Cost.** Two fields in a block's record, which is written twice. If all controllers stop between a block's commit and its confirmation, it counts from their return.

**Left.** [A rule's ttl](rule-ttl-counts-before-commit.md) still counts from the command's date. To end a rule early only denies.

**Tests.** `TestABlocksLifeCountsFromItsCommit`, `TestALateCommitMovesNoEndThatWasGivenAsATime` and `TestAnOutageJustAfterItsConfirmationLengthensNoBlock`.
