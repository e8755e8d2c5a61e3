# An update gave a name another meaning than its plan had

Found by a model tester of the clients.

**How it showed.** A saved plan that added a label moved a VM into the new holder of its group's name, and rules turned to it too. With a state of 0.3.1 and no refresh, an update put back a revoked rule, and revoked a hand-made one.

**Cause.** Names were resolved anew at the apply. Old states have no ids of peers, so every rule that named one seemed new.

**Fix.** An update is refused if a name has passed on, unless this run gave it anew. An old state's names are resolved as it is loaded. If one is gone or is new, its update asks for a refresh.

**Cost.** Such an apply must be planned again.

**Test.** `TestASavedPlanFollowsNoNameThatHasPassedOn` and `TestAnEarlierReleasesStateUndoesNoEditByHand`.
