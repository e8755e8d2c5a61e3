# The list reader allowed denied networks, and skipped what it could not read

Found by loading providers' files and firewalls' exports into 0.6.0, with packets to a VM.

**How it showed.** A network under `deny(403)` or `deny all`, or beside a member `denied`, was put in an address list. `--select` dropped rows that were misspelt. A mistyped address within JSON became a description. Files with netmasks, or with sets that have only names, were refused. The new test also found that a mistyped first row under a commented heading was skipped as a title.

**Cause.** Each row was guessed at by itself, after the selection, and compared with a list of words for denial.

**Fix.** [A file's shape is decided once](../../decisions/list-shape.md), and every row is read whether it is picked or not. Errors within a JSON document name their own line.

**Cost.** Some files that were taken now need `--select`: those with an unknown word under `action` or `status`, or an unknown nested member beside an entry. A document of 50,000 objects took 0.8 s on a busy machine.

**Test.** `TestAFileWithASpoiledEntryFailsAtItsLineOrGivesTheSameList`, `TestNoWayOfDenyingANetworkPutsItInAList` and `TestAFilesShapeDecidesHowEachRowIsRead`.
