# Settling a lost replacement deleted the old VM

Found by a model tester of the provider.

**How it showed.** A replacement's create was lost on its way, and the owner started the old VM again. The next apply was refused, and said that the VM was left as it was. It had been deleted, with its disk.

**Cause.** An unanswered create is settled by sending it again under its key. A replacement's create also deleted the old VM, so asking what had become of it made it happen.

**Fix.** The key is first used up on an edit that changes nothing. The create is sent again only if that shows that it had arrived, and so only fetches its stored answer. That costs one request.

**Test.** `TestAReplacementThatGotNoAnswerIsSettled`.
