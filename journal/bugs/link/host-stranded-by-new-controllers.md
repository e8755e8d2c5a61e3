# A host that was off while all controllers were replaced never came back

Found by a model's test of 0.4.0 as an operator, in the case `host-strands-after-controllers-replaced`.

**How it showed.** It dialled the removed controllers for ever, and its VMs stayed down. The check of clients' records found it too.

**Cause.** An agent asks only the controllers that it has saved, and no controller called a host that had no session.

**Fix.** The ledger keeps each agent's socket, and every controller pings the absent hosts every 5 s. An agent with no answer already turned to whoever pinged it.

**Rejected.** To save the witnesses and ask them: they may have changed too. To call after a restore: a trial of a backup would draw live hosts into its epoch for good.

**Left.** A host is called only if it has joined since the upgrade to 0.5.0 and since any restore.

**Cost.** A field of the ledger, and one byte every 5 s from each controller to each absent host.

**Test.** `TestAHostThatWasOffWhileTheControllersWereReplacedComesBack`.
