# Rules of an old state could not be replaced create first

Found by a model tester of the clients.

**How it showed.** With a state of 0.3.0 or 0.3.1, a replacement under `create_before_destroy` that dropped a rule was refused for "rules that this resource does not list".

**Cause.** Such a resource's rules are in the group's own set, which the create took for hand-made. Only the plan knew better.

**Fix.** The plan notes those rules for the run's apply, which passes over just them. A saved plan is still refused, with nothing changed, and the message now says to update the resource first.

**Cost.** One small file in the run's folder.

**Test.** `TestAnEarlierReleasesStateOpensWhole`.
