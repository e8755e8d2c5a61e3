# An agent's restart darkens its host behind VM work

[Bug 45](../../bug-numbers.md), the agent's part, with two leads under "Time". Found by a model tester of leases.

**How it showed.** An agent that was restarted while a tenant rebooted or stopped hundreds of VMs let the lease run out. The fixes of the NAT sweeps and the stalled guest had already made those cases pass, but any slow VM work could do it again.

**Cause.** Renewals began after the VM driver had opened, and ended before VM work, pulls and the driver did.

**Fix.** An agent that finds a loaded filter renews at once, and opens the driver meanwhile. One that stops ends VM work, then the driver, then pulls, calls and saves, and only then its core.

**What can wait under the core's lock.**

| call | before | now |
|---|---|---|
| `Socket.Send` | for room in the socket | [never](dead-neighbours.md) |
| the log | for its reader | [never](../log/stalled-log.md) |
| `Env.Save` | for three syncs | never: a pull stores a new epoch before it takes the lock, and one goroutine stores the rest |
| `Env.Pull`, `Called`, `Assign`, `OnStatus` | never | never |
| `Filter.Apply`, `Extend`, `Remember` | for the kernel's maps, which they need | the same |
| `Filter.State` | for one VM's wiring, only when the maps are lost and the host is dark | the same |

A replica's lock is held over no socket and no file. Its applier writes the note of what it has applied, which it needs, and [hands over](../log/stalled-log.md) if that sticks.

The edits that an agent keeps for tenants that are loading had no bound. Past 64 MiB the largest are dropped, and those tenants need a newer snapshot.

**Tests.** `TestAnAgentRenewsFirstAndLast` and `TestEditsThatWaitForALoadAreBounded`. No test stalls the agent's disk.

**Cost.** An agent whose VM work hangs as it stops goes on serving until it is killed.
