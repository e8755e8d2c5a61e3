# The web console: details

These points are too fine for [the manual's page](../../docs/tenants/console.md).

## Views

| view | shows | lets you |
| --- | --- | --- |
| VMs | state, addresses, [flows](../../docs/tenants/flows.md), dropped packets and history | create, start, stop, reboot, resize, quarantine and delete a VM, and choose its groups |
| Console, on a VM's page | the guest's output | type at its [serial console](../../docs/tenants/rescue.md). Ctrl-] gives the keyboard back |
| Groups | rules and members | create, rename and delete groups, and edit their rules and members. A rule can be given a life |
| Address lists | [lists](../../docs/tenants/address-lists.md), their entries, and the groups that name them | create, edit and delete them |
| Blocks | [blocks](../../docs/tenants/blocks.md), and when they end | add and lift them |
| Snapshots | [snapshots](../../docs/tenants/backups.md) and their sizes | restore or delete one, or make a VM of it. A VM's page takes one, sets a schedule, protects the VM, and recovers it from a dead host |
| Floating addresses | where each leads. It is `pending` until its move is enforced | |
| History | who changed what, by group, VM, token, address or time | |
| Explain | whether a flow is allowed and why, now, at a past time or at a version | |
| Search | VMs, groups, hosts and tenants, by address, id or the start of a name. An operator can write `TENANT/NAME` | |
| Tenants, for operators | usage and quarantines | create a tenant, set its quotas, and [quarantine or suspend](../../docs/tenants/quarantine.md) it |
| Fleet, for operators | health, releases, time to enforced, the oldest rollouts, zones, hosts by rack, and failed VMs | cordon and [drain](../../docs/operators/moves.md) a host |

A host counts as lagging from 250 ms behind. Past 4,000 hosts, the map has a square for each rack, and names the hosts that need attention.
An answer about the past goes by the policy of that moment, and cannot tell whether hosts were up.
Times are local and carry their zone. A field takes every time that the command line does, such as `7d` or `yesterday`, and a day in Until is included whole. It asks for the zone only in the hour that autumn repeats.

## Forms

A new VM, a quarantine, its lifting and an edit of rules, members, address lists or blocks each first show what they would open and close. Widening `tcp/80` to `tcp/80-90` opens `tcp/81-90`. For a change of members, the list also has the other groups' rules that begin or cease to match the VM.

If someone else has changed the group, the VM, the quarantine, the suspension or the quotas since you opened the form, nothing is done. "Load the latest" then keeps what you have typed or ticked, and takes the rest as it now is. If the rule that you were editing is gone, the form adds yours as a new one. If the load fails, the form stays as it was. If your session ends, the form comes back when you sign in again in the same tab, without reloading it.
If a block is there already, you are shown the end and the description that yours would replace. Adding a block never shortens one.

If you fill in the same request while one is in doubt, that one is settled first. The form then stays open, so that you can send it anew if it has been undone since.

## Moving about

A refresh, a reload and the Back button keep the scroll position, the focus, typed text and opened entries. Lists sort `web-2` before `web-10`.
Everything works by keyboard: Enter sends a form, and Escape closes it.

[The journal](../decisions/console-that-acts.md) has the design, and the times that views take in a large fleet.
