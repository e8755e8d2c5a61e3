# "Load the latest" dropped a rule's typed life

Found by a model tester of the console. By its code, release 0.4.0 has it too.

**How it showed.** One tab typed 10m for a permanent rule, and another saved 30d. After "Load the latest", the first tab's rule lasted 30 days.

**Cause.** The rule now had an end, so the form gained the choice to keep that, whose default hid the typed field.

**Fix.** Typing a life also makes that choice. No other field can be hidden in this way, since a rule with another peer or protocol is another rule.

**Test.** `TestATypedLifeOutlastsAnEndThatSomeoneElseGaveTheRule`.
