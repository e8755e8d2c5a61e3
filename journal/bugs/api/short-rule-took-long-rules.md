# A rule that ended on time took its group's longer ones

Found by a model tester of [the fix for one fast clock of two](one-clock-of-two-ended-rules.md), with the case `short-rule-takes-long-rules`. 0.4.0 lost them too.

**How it showed.** A group had a rule of 12 s and one of an hour, and one clock of two was two hours fast. When the first ended, both were deleted.

**Cause.** The command that ended the first carried the fast time. With the right time it would still have changed the group, and only unchanged groups were spared.

**Fix.** What is due by the earlier time goes first, in a command that carries that time. A group also notes the version that last gave a rule an end, and is spared by that. So other edits no longer cost it its timed rules.

**Rejected, on paper.** To keep the ended rule until the group's last one ends. It needs no new field, but only the hosts would then stand between that rule and packets.

**Cost.** One number for each group that has timed rules, in the state's format 6.

**Test.** `TestARuleIsSparedThoughAnotherEndsOrIsAdded`.
