# A tenant's deletion was confirmed while its VMs talked

Found by a model tester of the clients, after 0.3.0.

**How it showed.** With one agent paused, a tenant's rules and VMs were removed with `--no-wait`. `tenant delete` then said enforced in 7 ms, and datagrams passed for 4.7 s more.

**Cause.** Nothing was left for hosts to learn, and unlike a change, a deletion did not then wait for what came before it.

**Fix.** It does.

**Test.** `TestATenantsDeletionWaitsForItsEarlierRevocations`.

**Cost.** That wait. The rule holds once the controllers' upgrade is finished.
