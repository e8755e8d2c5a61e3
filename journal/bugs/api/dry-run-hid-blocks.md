# A dry run said nothing of blocks

Found by a model tester of the tools of 0.4.0.

**How it showed.** `apply --dry-run` said "no access would open or close" for a file that lifted a block.

**Cause.** The planner kept its own lists of differences beside its edits, and never copied those of blocks into the answer.

**Fix.** The planner only makes edits. The answer is worded from what the state machine's dry run did, by the code that words a preview. Both also name the rules and blocks that get another end or description. The console's preview had dropped the floating addresses that the API listed, and now shows them.

**Cost.** None.

**Test.** `TestAChangeDoesOnlyWhatItsPreviewShowed` draws every kind of edit, and policy files, and compares each preview with the lists before and after.
