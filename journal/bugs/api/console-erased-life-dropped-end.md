# A life that was typed and erased made a rule permanent

Found by a tester of the latest fixes, with the case `erased-life-makes-rule-permanent`.

**How it showed.** A user typed a life for a rule, and erased it. A colleague gave the rule an end. After "Load the latest", the form removed that end.

**Cause.** [An earlier fix](console-dropped-typed-life.md) stored the choice "another, or none" at any keystroke in the life.

**Fix.** That choice is no longer stored. The form derives it when it is drawn, and only from a life that is not empty.

**Test.** `TestAnErasedLifeKeepsAnEndThatSomeoneElseGaveTheRule`.
