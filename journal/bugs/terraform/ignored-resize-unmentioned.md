# Terraform said nothing of a guest that had ignored its resize

Found by a model tester of the clients.

**How it showed.** An apply of a new size failed after a minute, since the guest ignored its power button. The next said "No changes", with no warning, and the guest kept its old size.

**Cause.** A refresh stores the size that is wanted, and warned only if the VM's state was not the wanted one. This VM is running.

**Fix.** At first a refresh only warned, and the plan stayed empty. The API now says `resize_pending`, the state keeps that, and the plan shows an update that asks for the size again, and so waits for the guest. An ignored stop had the same empty plan, and is asked for again too.

That update first sent the plan's size, and a model tester showed that a saved plan then undid a later resize. A repeated stop could undo a later start likewise. The update now reads what is wanted just before it asks (`TestAPlanThatOnlyAwaitsAGuestUndoesNothingLater`). A start, or a change of memory, between those two requests would still be undone.

To store the guest's real size was rejected by argument: a user who then put the old size back would get an empty plan, while the cluster still wanted the new one.

**Cost.** One more field in the API, and one attribute. An apply fails for as long as the guest ignores its button.

**Test.** `TestWhatAGuestHasIgnoredIsAskedForAgain`, in which a proxy plays the guest, and `TestAVMSaysWhetherItHasRunAndHasItsSize`.
