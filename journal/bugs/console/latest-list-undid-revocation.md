# "Load the latest" undid another person's edit of a list

Found by a trial of the console of 0.6.0 with two tabs.

**How it showed.** One tab removed an address. The other added one, was refused, loaded the latest and applied. The removed address was back.

**Cause.** A list is one field, so the typed text replaced all of it under the new etag. The console's own test expected that.

**Fix.** The typed text is compared with the list that it began from, and only its additions and removals are made in the latest. If one side adds a network that overlaps one which the other removes, there is no merge: splitting a revoked /24 would otherwise bring half of it back.

**Cost.** After a merge the field has plain networks, without the comments that were typed. A list never stored those.

**Test.** `TestTwoEditsOfAListMergeOrTheSecondIsRefused`.
