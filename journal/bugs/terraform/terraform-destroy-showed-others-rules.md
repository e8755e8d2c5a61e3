# A destroy's plan showed rules as going that would stay

Found by `TestADestroyNamesTheSetOfAReplacementWhoseStateWasLost`.

**How it showed.** The state was lost just after a `palisade_rules` was replaced. The plan of a destroy listed the new set's rules as going, and only its apply said that they stayed.

**Cause.** The state has all of the group's rules, and Terraform shows all of a destroyed resource's attributes as removed.

**Fix.** The plan names the rules that will stay, before the user approves it.

That they stay is what is promised: a resource destroys only its own set. The new set is in no state, like any object whose create Terraform has forgotten, and nothing tells it from one that another program has made.

**Cost.** None.

**Test.** The same test now reads the plan too.
