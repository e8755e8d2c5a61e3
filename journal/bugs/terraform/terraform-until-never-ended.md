# Access outlasted a Terraform rule's `until`

Found by a model tester of the tools of 0.4.0. The second and third forms were leads from reading, which the tests below reproduced.

**How it showed.** A create listed a permanent, hand-made rule with `until`. It succeeded, and the access never ended. A saved plan copied another set's later end into the resource's own set. A machine with a wrong clock left out blocks and rules that had not ended.

**Cause.** The provider matched lines to rules without their ends. It could see only the last end of all a rule's sets, and it judged ends by its own clock.

**Fix.** A group's `rule_sets` give each set's `ends`, and `/enforcement` gives the controllers' time. A hand-made rule counts as listed only by a line that lasts as long, so that plan is refused. An update keeps its own set's end.

**Cost.** Two new fields in answers, and one more request when the provider starts.

**Test.** `TestACreateCannotEndARuleThatWasMadeByHand`, `TestASavedPlanCopiesNoOtherSetsEnd` and `TestTheClustersClockSaysWhatHasExpired`.
