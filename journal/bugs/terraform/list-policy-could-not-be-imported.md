# A policy that had only address lists could not be imported

Found by a test of the provider of 0.6.0 on the real programs.

**How it showed.** Once its state was lost, no import found it, and no new policy could take its lists.

**Cause.** An import's id could only be a group.

**Fix.** It may be `@LIST`, and the refusal of such a list says so.

**Test.** `TestAPolicyIsImportedByAnAddressList`.

**Cost.** None.
