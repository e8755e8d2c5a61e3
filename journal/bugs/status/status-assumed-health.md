# `status` and `/readyz` assumed health

[Bug 64](../../bug-numbers.md). Model testers of the connectors, the leases and the operator's tools found its five forms.

| how it showed | cause | fix |
|---|---|---|
| Most disks hung, every write failed, and all said healthy. | Only a read was tried, which touches no disk. | Unless an entry has committed within a second, a check logs an empty one and waits 1.5 s for it. `commit_wait_seconds` shows the wait. |
| A host that sent but never heard was dark, with its lease `held`. | The leader took each request for a renewal. | A request says whether the lease has run out. Replicas share that, show no lease after 1 s of it, and fence after 4 s. |
| A host that only witnesses reached was not named. | The state knew, and `status` did not look. | It names it. |
| A host with TCP blocked took new VMs, and started none. | Nobody heard of failed pulls. | After 5 s of them, at every controller, the agent says that it is cut off, so its new VMs move. A load of over 5 s is named too. |
| Three witnesses died, and five healthy hosts were blamed. | It listed the newest panel, while the old one was the one awaited. | It lists the silent seats of each panel that lacks them. |

Of the same kind: a controller that had just come back blamed the hosts that it had yet to hear of. `status` now waits for that, as `host list` does.

**Tests.** `a pulse tells whether the disks of an idle cluster write` (consensus/core), `TestAClusterThatCommitsNothingIsNeitherReadyNorHealthy`,
`TestStatusNamesAHostThatCannotPull`, and the three in `lab/sim/overview_test.go`.

**Cost.** An idle cluster that is watched logs about an entry a second, and such a check takes one commit longer. Empty entries now count towards a snapshot.
`status` waits up to 1.4 s after its controller starts. A request has one new field, which 0.3.0 ignores.

**Limits.** An agent of 0.3.0 says neither that it is dark nor that its pulls fail. A host finds that it cannot pull only when it has something to pull.

**Not a bug.** `status` fails for a held change only once that is a second old. It lists the change, and the hosts that it waits for, at once (`TestStatusNamesAChangesHostAtOnceAndFailsOnceItIsOverdue`).
A younger one cannot be told from those that a busy cluster always has in flight.
