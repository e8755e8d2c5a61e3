# A frozen leader fired `PalisadeRolloutStuck` as it woke

Of the kind of [bug 71](false-alerts.md). Found by a model tester of the clients.

**How it showed.** A leader was frozen for 50 s, and another took over. In 2 of about 36 wakes it answered a waiting scrape as the leader, with a rollout 50 s old, and the critical alert fired.

**Cause.** It had yet to hear of the new term, and the rule took the word of every controller that said that it led.

**Fix.** The rule leaves out a leader whose term is below another leader's.

**Test.** "a leader that wakes from a freeze" in `packaging/test/alerts.yml`. The race is too rare for a run on real programs to show the fix.

**Cost.** None. A `for` clause was rejected: one bad sample lasts a whole scrape interval, whose length is the operator's choice.
