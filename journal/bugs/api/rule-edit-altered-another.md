# An edit of one rule altered another

Found by a model tester of the tools of 0.4.0.

**How it showed.** Narrowing a temporary rule onto a permanent one made that expire. The console, and `rule add`, gave a rule that existed another end and description with no word of it. The trail said "set the end" of a rule that another set kept.

**Cause.** `keep_expiry` and `keep_description` did not ask whether the rule was new. Previews named only blocks as replaced.

**Fix.** A rule that exists keeps its description, and the later of the two ends (revision rule `ReplacementsSpareOthers`). The console uses the same two flags. Adding a rule again still resets its end, but the console's preview and the CLI first name it as it is. The trail names the set, and says when the group's end has not moved.

**Cost.** `rule add` and `rule replace` make one more request. They wait at most a second for it, since they may be revocations.

**Test.** `TestAReplacedRuleLeavesAnotherItsEndAndDescription` and `TestTheTrailSaysThatAnotherSetKeepsARule` in `api`, `TestAddingARuleAgainSaysWhatThatAlters` in `cli`, and `TestNoEditOfARuleSilentlyAltersAnother` in Chromium.
