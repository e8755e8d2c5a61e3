# `window_full` refused the narrowing of a rule

Found by a model tester of the clients.

**How it showed.** With a full window, replacing tcp/1-1000 by tcp/443 was refused, though it only takes access away.

**Cause.** Any added rule counted as a grant.

**Fix.** A change is taken if each rule that it adds lies within one that it removes from the same group, and it grants nothing else. That holds for the limits of [a verdict's cost](verdict-cost.md) too.

**What is left.** Unlike a removal, narrowing can go on for ever, and each one adds a step to a verdict. So it is refused at 400,000 unconfirmed edits, twice the cap. A removal is still taken there.

**Test.** `TestARuleIsNarrowedThoughGrantsAreRefused`.

**Cost.** A window can hold twice the edits. The change begins once all controllers are upgraded.
