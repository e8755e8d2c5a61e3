# A host that shuts down gives its lease back

## The problem

A host that was shut down in good order looked dead, so every planned reboot held its tenants' changes for 5 s. In a rolling reboot of a large fleet, the widest tenants would wait nearly always.

## The design

The controllers take the host's word and do not wait, so the word must be true before it leaves. The agent notes the session as returned in the filter's memo, stops vouching, ends the filter's lease, and then says so.
Any replica proposes that, and the command ends that one session. The agent goes on acknowledging and relaying until it is logged, so no change waits even for that.

The lease model had this first, and catches four ways to get it wrong: saying so while the filter is open, using an answer that was on its way, letting the next agent take the session up, and letting a late return end a later session.

| question | options | choice |
| --- | --- | --- |
| How is the filter closed? | Tear its tables down, which gives a new token. Or zero its deadline. | The deadline: it is one store, and the agent can go on acknowledging. The memo then has to bar the session. |
| How does the agent tell a shutdown from a restart? | Ask systemd for its state. Send another signal. Or have `stop-guests` leave a mark. | The mark. It works without systemd, and the units already stop in the right order. |
| Where is the mark? | In the store, beside the one that keeps guests off. Or in the host's folder. | The folder. A host may have no store, and a remote one can be unmounted before the agent stops. |
| What of a witness? | Wait until its seat has passed on. Or turn the seat off. | Off, as for a revoked witness. No panel can be retired while a dead host holds the barrier, and that host's fence needs these very seats. |
| What of a relay? | Nothing. | It relays until the log has ended its session, and replicas pick only hosts that have one. |

Under the userspace filter an agent's end is also its filter's, so even a restart could give the lease back. We kept one rule for both filters.

## What is left

A host whose agent is not running at the shutdown gives nothing back, though its lease is then usually over already.
