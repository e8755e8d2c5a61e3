# Storing what a write still asks

## The problem

"Is my change done?" was rebuilt at each request. A VM kept the last 66 versions that had started or stopped it, the client sent back a list of pending VMs,
and the handler kept notes on VMs that had vanished. Each source lost something:

- A wait by version succeeded for a stop whose VM had since been deleted, though the VM could still send.
- After 66 unreported starts or stops, waits for unrelated versions waited for that VM.
- The trail knew nothing of VMs. It called a stop enforced at once, and a model tester's guest sent for 8 s more.

## Options

Only the chosen one was built.

| option | why not, or why |
| --- | --- |
| One record for every write, with its barriers and its VMs | A rule change would pay for a second copy of what the ledger has, and each confirmation would scan the VMs' conditions too. |
| A row for each version and VM, with the boot that it asks for | The boot number turned out to be idle: a host obeys only the newest, so all of a VM's rows end together. Each report would also have walked all its VM's rows. |
| The ledger for the rollout, and one list of conditions for each VM, indexed by version | Chosen. A report costs one look-up unless it ends the list, and a rule change stores nothing new. |

The trail gets two sequels for such a write: the old one when hosts enforce it, and a new one when its last condition ends.
One sequel would have been simpler, but a change that revokes a rule and starts a VM that fails would then never say when the revocation took hold.

In the state's benchmark a rule change allocated the same 94 objects before and after this, and creating and deleting a VM 136 in place of 123.

## Failures

A failed start is retried by its host, and an ignored stop may be obeyed late. So trouble is read from the VM's record while the condition is open,
and becomes final only when a crash or a later change makes the condition impossible.
The state keeps a tenant's last 256 final failures. Dropping them at once would have turned a late wait into a success, and keeping all has no bound.
Beyond those a wait says that it cannot tell.
At first only a wait that named the tenant did, so an operator's wait called a failed version enforced once its tenant was deleted. The state now also keeps the newest version that any tenant has forgotten.
One tenant can so turn an operator's wait for an older version into `no_history`. Reading the trail instead would miss writes that change nothing, which have no entry.

## A smaller size

A resize restarts the guest, and nothing cuts its power. So a guest of 1,024 MiB that ignored its button ran on while its tenant's quota and its host counted 128, and the rest could be given to others.
Refusing to shrink a running VM would have brought back Terraform's stop and start. So the VM keeps its former size in `Held`, which counts until its host reports anything but an ignored button.

## A wrong guess

A start of a VM that the log has as running seemed to need no condition. But on a dead host that cannot be fenced, it then succeeded at once while `vm show` said `unknown`.
Holding the answer in the handler does not work, since the client's next request comes by version and knows nothing of that.
So the controller marks such a start, and the state then asks the host for a new report, under a boot number that needs no restart.

## Wanted and seen

A VM was `running` unless some list had its host, and each list missed a case: the last one missed a dark host that still took changes.
The rule is now the other way round. Each lease request already said whether the lease was over, so replicas share the newest such word with each acknowledgement that they pass on: about a dozen bytes for each host and second.
A word that changes is passed on at once, or a replica could log a report and still call its VM unknown.
Sharing only the changes would be cheaper, but a replica that missed one would be wrong for ever.

The same word decides whether a host is listed as leased. At first an acknowledgement within 2 s was enough beside it. The simulation then showed a dead host as leased,
because acknowledgements that the leader passes on between followers arrive late. So the word itself must be that fresh.

This supersedes [the list of silent hosts](../bugs/guests/dead-hosts-vms-shown-running.md), [the versions kept on a VM](../bugs/api/wait-forgets-vms.md) and [their bound](../bugs/api/wait-blamed-unrelated-vm.md).
