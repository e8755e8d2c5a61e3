# A controller that is catching up shows healthy hosts with no lease

What was left of [bug 68](../../bug-numbers.md), found by a model tester of that fix.

**How it showed.** A follower started without its `data/`. For up to a second it listed healthy hosts as having no lease, and accepted `declare-off` for them.

**Cause.** It counted its time of listening from its first contact with the others. What it heard before it had the hosts in its state was dropped.

**Fix.** That time counts from when the state is current, and again from each snapshot that it loads.

**Test.** `TestWhatWasHeardBeforeTheHostsWereKnownDoesNotCount`.

**Cost.** Reads of hosts wait 1.4 s from then, and not from the start.
