# A slow host lost its lease where it should have shed a tenant

Two of about 80,000 seeds broke No needless drop. We replayed each on its own commit, and logged every request, answer, vouch and pull of the host. They had different causes.

## The answer that would have made it shed never came

In seed 20414427 at e5a430ce, a host was many strides behind with one tenant. Replicas granted it leases that it could not use yet. The leader kept changing, so none called it overdue. Replicas were answering, so no majority of witnesses vouched, and the lease ran down.
A host shed only as an answer came with under 600 ms left. The last answer came with 1.1 s left, and then the controllers lost their quorum. A majority vouched 1.2 s later, 50 ms after the lease had ended. All that time the host kept a grant that was good for about 4 s more.

**Fix.** With 200 ms left, the host sheds by the usual rules in order to use the newest grant that it has kept. A late copy of an old answer no longer displaces that grant.

| option | outcome |
| --- | --- |
| Shed with 1.75 s left, which leaves the witnesses time | Not built. It would deny tenants that catch up in time today, with no outage at all. |
| Let witnesses vouch for every host that is behind | Not built. A vouch adds a lease to the wait for a host that is on its way to a fence. |
| **Use the kept grant at the last moment** | Chosen. It acts only when the host is about to go dark for all its tenants. |

**Cost.** A tenant that is shed in this way stays denied there until the outage ends. Before, all the host's tenants were dark until the witnesses vouched.

## A snapshot that had come counted as no work

In seed 20322819 at f401ee8d, the controllers were cut from the hosts for 5 s. A host was then sent a tenant's snapshot in place of its changes, and took 4.7 s to prepare it. It needed a second snapshot after that.
Only strides and bytes still on their way could show that a tenant overwhelmed a host. This one had neither, so the host did nothing when it was called overdue, and was fenced. It joined again at once, but could use no lease until it had caught up.

**Fix.** A tenant also overwhelms a host that has asked for its lease four times while it prepared that tenant's snapshots, and is still preparing one. Requests are counted, and not time, so a host that merely stood still sheds nobody.

The simulation must name the fault that explains each shed. Slow loads now explain one, but only of a tenant whose own snapshot they are holding up at that instant. A lost lease is judged as before.

**Wrong guess.** That the join or the first lease after the fence was slow. The new session had a grant within 90 ms.

## Tests

`TestAnOutageJustBeforeAHostMustShedCostsItNoLease` and `TestASnapshotThatTakesAHostTooLongCostsOnlyItsTenant`, each with a mutant. The second also holds a host that needs 2 s for the snapshot to shedding nothing.

Two remainders were mended later: [a lease that had run down](lease-ran-out-as-outage-began.md), and [a snapshot that waited behind another](../overload/snapshot-waited-behind-anothers.md).
