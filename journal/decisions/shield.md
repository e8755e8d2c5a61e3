# A new address is shut by its own machine

**The problem.** An address that a host or a controller gained was open to VMs until every host had heard of it, and so through any outage. [No sender can close that gap](../bugs/filter/hosts-new-address-stayed-open.md). The receiver can, by taking no calls there until the closure is confirmed. It must do so without locking an operator out.

| question | options, and why one was chosen |
| --- | --- |
| Whom to shut out | *Only the sources that VMs can have* would spare the operator. It is unsound: hosts in a private network often share a router's translated address, and a machine that is cut off does not hear of new NAT addresses or pools. So everybody is shut out, but for the management networks that the operator lists. That list is on the machine, since it must work with no cluster. |
| How the machine's own calls get their answers | The first trial used `ct state`. That has Linux track all of the machine's flows, which on a controller includes every host's datagrams, and a full table drops packets. A dynamic set, which only packets from a shut address fill, costs the other traffic one lookup. |
| Who writes the rules | The agent could, but a controller has no privilege, and the rules must precede the network at a boot. So one small unit serves both, and follows a file. |
| How a host learns of the confirmation | A field of the profile would send every profile again after each barrier. Each grant now carries the version up to which the fleet's changes are enforced. |
| When an address shuts again | Never, while the machine has it. A restore forgets closures and confirms nothing for a while, which is just when the operator needs to log in. This made it unsafe to forget the addresses of a host that is declared off, so they now stay closed until its removal. |

**What is left: `opening-outruns-report`.** A machine admits the closed networks whole, so that a failover address or a container's bridge works at once and in an outage. It therefore relies on a network's staying closed until it has reported its addresses there, and the operator can open one at any time. These were considered on paper:

- *Admit no network whole.* It is sound and simpler. But every new private address would then be shut in an outage, which can lock an operator out.
- *Tie the whole networks to the lease, and open in two steps.* Hosts would first drop the network from their shields and acknowledge that, and VMs would get it only after that barrier. It needs the shield on the path of an acknowledgement, a word from the controllers that a private address is logged, and something in place of a lease for controllers.
- *Refuse an opening while any machine is out of touch.* It leaves the race of a second or two, and a large fleet always has a dead host.

The rules add two hooks to every host. Their cost on the packet path has not been measured.
