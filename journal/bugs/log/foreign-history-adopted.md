# A new controller adopts another cluster's history

Found by a model tester of the fixes of the history. 0.3.0 has it too.

**How it showed.** `history/` was a disk of its own, and was mounted again under a new cluster's folder. The controller showed the old cluster's trail, and recorded nothing until it passed that one's version. No gap was named.

**Cause.** Only `restore` checked that the folder's data and history were empty.

**Fix.** `init` and `controller join` make the same check, before they change anything in the cluster.

**Test.** `TestANewControllerAdoptsNoHistory`.

**Cost.** A controller that joins its own cluster again must start with an empty `history/` too, and copies it from the others. The files still name no cluster, so another's that are put under an existing controller are not noticed.
