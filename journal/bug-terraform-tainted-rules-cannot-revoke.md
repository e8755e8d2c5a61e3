# Tainted rules with `create_before_destroy` cannot revoke

Open, and no fix has been tried. A form of bug 63, found by a model tester of the connectors.

**How it shows.** A create of `palisade_rules` is interrupted after its commit, and the user corrects a rule. Every apply then fails with "has rules that this resource does not list", and the wrong grant stays. `tofu untaint` ends it.

**Cause.** The replacement's create comes first, and knows nothing of the resource that it replaces. So it takes that one's rules for another's.

**Test.** `known-issues/clients/tf-tainted-rules-cannot-revoke.py`, which is expected to fail.
