# A new address is shut by its own machine

**The problem.** An address that a host or a controller gained was open to VMs until every host had heard of it, and so through any outage. [No sender can close that gap](../bugs/filter/hosts-new-address-stayed-open.md). The receiver can, by taking no calls there until the closure is confirmed. It must do so without locking an operator out.

| question | options, and why one was chosen |
| --- | --- |
| Whom to shut out | *Only the sources that VMs can have* is unsound: hosts in a private network often share a router's translated address, and a machine that is cut off does not hear of new NAT addresses or pools. *Everybody but listed management networks* was built first, and had the two faults below. Now it is *whoever arrives with a TTL that a VM's packet can have*. The management list stays for far callers, on the machine, since it must work with no cluster. |
| How the machine's own calls get their answers | The first trial used `ct state`. That has Linux track all of the machine's flows, which on a controller includes every host's datagrams, and a full table drops packets. A dynamic set, which only packets from a shut address fill, costs the other traffic one lookup. |
| Who writes the rules | The agent could, but a controller has no privilege, and the rules must precede the network at a boot. So one small unit serves both, and follows a file. |
| How a host learns of the confirmation | A field of the profile would send every profile again after each barrier. Each grant now carries the version up to which the fleet's changes are enforced, and one at which the state had the request's addresses as that host's. |
| When an address shuts again | Never, while the machine has it and [stays up](#a-confirmation-ends-with-its-boot). A restore forgets closures and confirms nothing for a while, which is just when the operator needs to log in. This made it unsafe to forget the addresses of a host that is declared off, so they now stay closed until its removal. |

## Why the TTL

The first shield shut out everybody, and so admitted the closed networks whole, or no failover address or container's bridge would have worked in an outage. It had two faults.

- **A leak, `opening-outruns-report`.** The operator could open a network that a machine still took for closed. An address that another machine had reported was trusted in the same way, and that closure can end unheard too.
- **A lock-out.** A host whose only public address changed could not bind its tunnel, so it never reported the new one, and stayed shut for good unless the operator had listed a management network beforehand.

Take a machine that is cut off and gains a private address. In one run the network is still closed and the operator must get in. In another it has been opened and a VM must not. The machine sees the same in both. So either every opening waits for every machine, even one that is off, or the two callers' packets must differ.

| option | why not |
| --- | --- |
| Admit no network whole | It is sound, but makes the lock-out the rule. |
| Announce an opening, and apply it once every machine's shield has let go of the network, perhaps with its lease | One dead machine would hold every opening. A machine that was declared off must trust nothing at its boot, which is a lock-out after a power cut. Forgetting a closure, a floating pool and a restore are openings too. It needs a channel back from the shield. |
| Refuse an opening while any machine is out of touch | It leaves a race of a second or two, and a large fleet always has a dead host. |
| Mark VMs' packets with a DSCP value or an option | Routers may clear those, and a cleared mark would admit the VM. |
| **Cap VMs' TTL** | Chosen. Routers must lower it, translating or not, so every error is towards a drop. It is the idea of RFC 5082. |

Only the first shield and the last option were built. The cap is 48. At 63 no usual guest would notice, but no Linux caller behind a router would get in. At 32 some paths across the Internet would be too long. At 48 a caller has 15 routers, and any other can raise its own TTL with no help from the machine.

The shield now trusts no network. An address opens to low TTLs only once the state has it as this machine's own, and all hosts enforce that version. For that, a host also reports an address that a controller or a route has too, since such a bar can end while the host keeps the address.

**What it costs.** A device that raises TTLs, or a transparent proxy, defeats the shield for the seconds or the outage that it is needed, so that is now an assumption. The first shield did not need it for public addresses. A host of 0.5.0 caps nothing, so the shield holds only once every host is upgraded. A far caller, or a peer that sends with a TTL of 1, waits at a new private address too.

**Measured** on a trial cluster with the kernel filter. A far caller got in 2.8 s after the address was added, a near one at once, and VMs that sent with a TTL of 255 never did. That held in an outage, through a container's published port, and while a host that was cut off missed an opening.

**A changed NAT address** was admitted as soon as the host had joined, and a VM whose agent was paused reached it for 2.5 s. Such a join passed a barrier only in a cluster with a floating pool. Now every join that changes a host's addresses does, and the shield waits for it. The same join uncovered the address that the host had left until its next report, so that now counts as a further address at once.

**A damaged list** used to leave a machine with no table after a flush or a boot, and the next agent then admitted every address that it found. Now it admits none, which locks nobody out.

**Can the assumption go?** Not while nobody may be locked out. Take a machine that is cut off and has only a new address. A device that translates sources and resets TTLs gives a VM's first packet and the operator's the same headers, so the machine must admit both or neither.
Palisade cannot check for such a device beforehand either, since the path to an address exists only once the machine has it. Dropping the known NAT addresses as well would narrow the gap, but would shut out an operator who comes by way of another host, and the machine's own peers. So it stays an assumption. An operator who has such a device can close the machines' networks, which rests on no TTL.

## Three more ways in

| way | fix |
| --- | --- |
| **A stale list.** A machine that could not write `reachable.json` gave an address up all the same, and admitted it at once if it came back. So did a shield that could not read the file. | An address leaves the file as soon as the machine has lost it, a minute before the cluster is told. While that write fails, the machine reports the address as its own. A shield that cannot read keeps only what the machine still has. |
| **A forwarded query.** The agent sent VMs' DNS queries with its own TTL, so they reached a machine that had just gained the resolver's address. | They leave with the cap, and the shield no longer excepts loopback. |
| **A restore.** The backup lacks an address that was gained since, whose shield admits it. A host that rejoined first let its VMs through, and so did all hosts if the hold ended between the owner's join and its report. The same went for a new tunnel or NAT address. | A host compares the backup's bars with those that it enforced. If they differ it serves nothing in the hold, as it does when a VM has left it. The hold now waits for each host's list of addresses. |

For the restore, the owner could shut the address when it hears of the new epoch, but it may not hear, and the operator needs it just then. The other hosts could keep their old bars, which needs a union of two bounded lists, leaves `explain` wrong, and misses moved tunnels. Neither was built.

## A confirmation ends with its boot

A host that is declared off in a restore's hold lists nothing, and at its next boot its shield admitted what it had. That was the leak `off-host-address-forgotten`. The host cannot tell that boot from one in an outage, so it must treat both alike.

| option | why not |
| --- | --- |
| The operator closes the address by hand | It was the way round, and needs a memory that the backup lacks. |
| Hosts that rejoin tell the restored cluster what they barred | After a site's loss all have rebooted, and know nothing. Saving the bars still assumes that a host which knew returns. |
| Shut every address at a boot | It is sound. But after a power cut a far operator would find every address shut, and a host whose routes come from a peer with a low TTL could never rejoin. |
| **Shut only gained addresses at a boot** | Chosen. |

The list notes in which boot the cluster confirmed each gained address, and the shield admits it only in that boot. A host that stays up needs no more, since the hold waits for its list, and one that is declared off is off.
The addresses of the first list stay open, so the way by which the machine was installed always works. They were never confirmed in the first place, and every report of the host names them, so a backup lacks them only if it is older than the first list. That includes a backup of 0.5.0 from before the host gained the address, which brings back that release's lack of a shield for it. A gained address is after a boot exactly as it was when it was new: it can call out, and admits near callers and management networks.

A controller's list outlasts boots, since a restore keeps no controller, and far voters could not otherwise form the quorum that confirms. On a machine that is both, the host's doubt wins.
The tunnel's address used to count as confirmed at the join. A join can move it, so it now waits for the join's barrier, as the NAT address does.

The rules add two hooks to every host, and the cap adds three calls to each packet for the outside. Their cost has not been measured.

## An old backup forgets an address

In `old-backup-forgets-address`, a host gained an address before its upgrade, so its first list has it. A backup from before that gain is restored, and the host is declared off. It then boots, and has yet to rejoin. For 0.6.0 this was reasoned through, and nothing was built.

**The host cannot close it.** In another run it boots after a power cut, the controllers are down, and a far operator calls that address. The host has the same disk and hears from nobody in both runs, and both callers arrive with a low TTL. So it must admit both or neither.

**The other hosts cannot close just that address.** The backup lacks it, and after a site's loss no running machine remembers it.

| option | why not |
| --- | --- |
| An upgraded host counts its first list as gained, but for its tunnel's address | It is sound. But after every power cut a far operator is locked out of the management address, on every host that was ever upgraded. |
| The same, until a backup of 0.6 has been taken, or for some weeks | The older backup can still be restored afterwards, and the lock-out remains until then. |
| Keep a first list shut for some seconds at each boot, while the host tries to rejoin | It only shortens the leak. A host that cannot rejoin must open in the end. |
| Hosts that rejoin report what they barred | It helps only if one that knew has returned. |
| Refuse old backups once a cluster is upgraded | A new machine cannot know of the upgrade, and the old backup may be the only one. |
| Close every open network to VMs while a host of an old backup is declared off | It is sound, and locks no operator out. But one dead host would cut every tenant off from the Internet until it is removed, which gives up its disks. A removed host that boots is as open as before. |

So each way has a cost, and 0.6.0 left the leak. **0.7.0 builds the first,** since its lock-out was overstated: a far operator gets in by raising the TTL or from a management network, as at any new address.

Building it showed that the first list was never safe on a new host either. A backup between the enrolment and the first report lacks all of it but the tunnel's address. And an upgraded host's tunnel may have moved since an old backup. So only the address that a host enrolled with outlasts a boot. `agent join` notes it from 0.7.0 on. Earlier hosts have none.
The agent dates the rest of an old or a first list by the boot in which it opens it, so an upgrade shuts nobody out until the next boot.
