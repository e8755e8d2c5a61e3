# Terraform said "destroyed" once an unanswered create's key was forgotten

Suspected from the code, and then shown on a real cluster with 600,000 keyed writes.

**How it showed.** A create was committed but got no answer, and the cluster later forgot its key. A destroy then succeeded, and the VM, group or address stayed, in no state.

**Cause.** The delete repeats the create under its key, and sent that with a fresh date. So it ran as a new request: `name_taken` passed for "it made nothing", and a second address was taken and released.

**Fix.** The id of an unanswered create also holds a version from before it, which dates the repeat (`client.SentAfter`). If the key may be forgotten, the cluster answers 428, the destroy fails, and the resource stays in the state.
Updates, deletes and rules need no date: they only use up their key, and a late attempt of theirs has a date of its own.

**Tests.** `TestACreateWhoseKeyIsForgottenIsNotTakenForDestroyed`, `TestACallersDateIsKept`.

**Cost.** One more read for each such create. The user must then find the object, since a name does not prove whose it is.
