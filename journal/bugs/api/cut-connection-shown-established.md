# `vm flows` called a cut connection established

Found by a model tester of flows.

**How it showed.** A masqueraded VM connected to its tenant's floating address, and then got one of its own. The callee's rule was narrowed to that new address, which cut the connection. The caller's flows showed it as established, under that rule.

**Cause.** The listing judged a new call, from the VM's present floating address. An open connection keeps its NAT address.

**Fix.** A masqueraded record is judged as if its VM had no floating address. It costs nothing.

**Test.** `TestAMasqueradedConnectionIsNotJudgedByItsVMsLaterFloatingAddress` in `api`.
