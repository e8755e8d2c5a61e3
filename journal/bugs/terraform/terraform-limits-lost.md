# A VM lost its Terraform limits

Found by a model tester of the tools of 0.4.0.

**How it showed.** With `vm` given by name, a replaced VM had the default limits after "Apply complete". So had a renamed one, under `create_before_destroy`. An unanswered create could also land after its destroy.

**Cause.** The plan did not notice that a name had passed on. Any new spelling of `vm` replaced the resource, and the old one's destroy reset what the new one had set.

**Fix.** The resource is never replaced for its `vm`: one update moves the limits. A destroy spares the limits that the same run has given, which covers `-replace`. A failed create notes its key, as an update does.

**Cost.** A run's changes of limits take turns.

**Test.** `TestLimitsFollowTheirVM` and `TestLimitsThatArriveAfterTheirDestroyDoNothing`.
