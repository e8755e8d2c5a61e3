# Flows and abuse reports: details

These points are too fine for [the manual's page](../../docs/tenants/flows.md).

## A VM's flows

`--peer` takes an address, or a VM, which includes its floating address.

- **The rules** are those that `explain` gives for the newest version, one for each end. A connection that those no longer allow is shown as `cut`, with the reason.
- **Refusals** are those of the last hour, in both directions. Packets with the same peer, destination port and reason share a line, which has the time and source port of the last. Packets that show no address or port, such as IPv6 and later fragments, are only counted, by `vm drops`.
- **The reason** is that of the line's last packet. It is `quarantined` or `suspended` if either end was [cut off](../../docs/tenants/quarantine.md) at that time, even if that has since ended, and `blocked` for a [block](../../docs/tenants/blocks.md). A rule that has expired is no rule. A host that has no lease gives `no_lease`, but lists nothing that came from the outside meanwhile.

The host of the VM that is called keeps both the record and the refusal, until that VM stops or its host reboots. A live move takes the records along, but not the refusals. So the controller asks every host that has a VM of the tenant's, and each reads only that tenant's VMs.

| gap | what to do |
| --- | --- |
| A host did not answer in 3 s. A tenant is told which of its VMs are there. | Ask again. |
| The tenant's VMs are on over 128 hosts, and the rest were not asked. | Use `--peer`, which asks two hosts at most. |
| Newer refusals have replaced some. | Repeat the call, and look soon. |
| Finding the rules took over 250 ms. | Use `--peer`. |

A VM's log of refusals has 25 **lanes** of 32 lines: one for what it sends, 8 for outsiders and 16 for its tenant's other VMs, by their addresses. Refused DNS names have one more, which a restart of the agent empties. A sender's flood replaces only the lines of its own lane, and only at the VM that it floods.

A host spends about a tenth of a core on one tenant's questions, and a controller shares its open questions between tenants and tokens. Excess is refused as `overloaded`, within a second.

## Who was behind a port

| what | can be written as |
| --- | --- |
| a time | `2026-03-01 14:00 UTC`, `Sun, 1 Mar 2026 15:00:00 +0100`, `[01/Mar/2026:15:00:00 +0100]`, `Mar 1 14:00:00` or `@1772373600`. With no zone it is local, as the table's times are. A name such as `CST` is refused, since zones share those. |
| a whole day | `2026-03-01` |
| an address and port | `192.0.2.1:27408`, `192.0.2.1.27408`, `192.0.2.1#27408`, `'192.0.2.1 port 27408'` or `192[.]0[.]2[.]1:27408` |

The VM and the tenant may have been moved or deleted since. They are shown with their latest names, or by id alone once [the history](../../docs/tenants/history.md) has dropped those.

For a floating address the port does not matter, and the answer lists whoever had the address in the period, from the history. A VM is listed until its loss of the address was enforced, since it could send until then. So two can overlap.
`owner ADDRESS` with no port asks about one moment. It names such a VM in a `Gap:` line, or in its error if nobody had the address.

| gap | when |
| --- | --- |
| A host did not answer. | Only that host has its log. It runs one search at a time, for up to 8 s. |
| The log may lack flows between two times. | The agent was down, or could not write, or the time is too long ago. A crash adds up to 10 s before it, and a failed write 30 s after it. Flows that began while an agent restarted are still logged. |
| Hosts may have served what came after a backup. | From [a restore](../../docs/operators/operations.md#restore) until every host has rejoined. Without a port, `owner` then fails with `no_history` if the backup knows no holder. |
| Some flows of a named VM are not logged. | In that hour it went over one of its limits below, or its file is damaged. A flood hides no other VM's flows, and names its own VM. |

## The log

The filter notes a masqueraded flow at its first packet, and again every 30 s while the VM sends. A connection that is silent is found for as long as it is open, and afterwards up to its VM's last packet. The agent dates notes by [the cluster's clock](../../docs/operators/time.md), so the host's own does not matter.

[The journal](../decisions/flows.md) has the reasons, and what the logs cost a packet.
