# `host revoke` returned while the host still passed traffic

The manual gave it as a limit, and a model tester of access showed it with the case `host-revoke-returns-early`.

**How it showed.** A revoked host's VM was heard for 4.7 s after the command had returned.

**Cause.** The route answered at the commit of the fence. Only the trail waited for the lease's end.

**Fix.** The route waits until the host has no lease from before the revocation, including one from before a restore or an upgrade. It takes `wait` and `timeout` as other writes do, and the client repeats it under one key for up to a minute.

**Cost.** The command takes about 5 s. During a restore's review it needs `--no-wait`, as other revocations do.

**Test.** `TestARevocationOfAHostIsDoneOnlyOnceItsLeaseIsLost`.
