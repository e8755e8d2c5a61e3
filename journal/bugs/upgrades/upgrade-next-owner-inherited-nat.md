# In the upgrade, an address's next owner got the old VM's masqueraded flows

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

[Bug 6](../nat/next-owner-inherited-nat.md) again, never released in this form. Found by a model tester of the packet path.

**How it showed.** A VM was deleted while the agent took over the flows of 0.3.0, and another tenant's VM got its address. That VM received the old one's stream, and kept it if it called the same server from the same port.

**Cause.** Linux's tracked flows name an address, not a VM, and they translate answers until the takeover ends. Nothing sweeps them when a VM goes, and the takeover matched them to rooms by address.

**Fix.** `Plug` waits until the takeover has deleted those flows. Until then a VM that has gone also keeps its route to the gate, so that its answers do not follow the network's route to a next owner on another host.

**Test.** `TestAnAddressesNextOwnerGetsNoFlowOfRelease030`.

**Cost.** Once in a host's life, no new VM starts there for the length of the takeover: 2 s with 4,000 tracked flows, and up to 25 s with 80,000 on a busy host.

**Rejected, on paper.** To delete the address's tracked flows. A reading of the table from before that could still be mapped to the next owner, and a deleted flow no longer shows as the rival of another's.

**After a restart.** The same model tester found that a new agent did not know the addresses of VMs that had gone. It removed their routes and spared their flows, which then reached a next owner on another host for good.
It now takes them from the routes to the gate. The flows are also deleted before the old chains, so an agent that stops in that step leaves the next a takeover to do.
`TestTheNextAgentDeletesTheOldFlowsOfAVMThatHasGone` shows both. If the gate or its routes are deleted too, nothing names those addresses any more.
