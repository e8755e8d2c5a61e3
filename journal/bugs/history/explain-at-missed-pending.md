# `explain --at` called a pending revocation in force

Found by a model tester of the clients, with real packets.

**How it showed.** For a moment at which packets still passed, it said "denied", in force. The revocation was the operator's closing of a network, or had 100 new tokens after it.

**Cause.** It looked only at the tenant's last 100 entries.

**Fix.** Each entry and each confirmation now records the trail's oldest version that still waits. A search follows that from one confirmation to the next, so it finds a pending change behind any number of others. A flow with the outside has the operators' trail searched too.

**Not chosen.** To stop at the first confirmed entry would miss a grant, which later revocations can overtake. To read back until none can be pending would take 200,000 entries.

**Tests.** `TestExplainOfThePastNamesAPendingRevocation` and `TestAPendingChangeIsFoundAmongConfirmedOnes`.

**Cost.** A change takes about 5 bytes more. Among the entries of earlier releases, the last 100 that waited are checked, which finds every revocation but can miss a grant.
