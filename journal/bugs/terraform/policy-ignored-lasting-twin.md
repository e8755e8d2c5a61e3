# A policy ignored a lasting rule beside its timed twin

Found by a test of the provider of 0.6.0 on the real programs.

**How it showed.** A group had `RULE until T`, and the configuration gained `RULE`. The apply said "1 changed" and sent nothing, and the rule ended at T.

**Cause.** The comparison kept one end for each rule, so it found no difference, and there was no edit for a dry run to refuse.

**Fix.** It keeps all of a rule's ends. The pair then differs from any group, and the dry run refuses it, as it does in a new policy.

**Test.** `TestALastingRuleBesideItsTimedTwinFailsThePlan`.

**Cost.** None.
