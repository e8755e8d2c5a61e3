# One way to upgrade

*What this page says of replaying old logs and writing old formats is superseded by [the bridge](bridge.md).*

This supersedes the rolling upgrade of 0.3.1, and with it the pages `bug-upgrade-*`, `bug-half-upgraded-*` and `bug-early-agent-*`.

## The problem

Release 0.3.1 was called a patch release, but it replaced the NAT and changed dozens of the state machine's rules. It still promised an upgrade of one machine at a time that loses no packet.
Ten of its known issues arose only while two releases ran together. One boolean, `Revised`, was read at 65 places in 36 files, and the next release would have needed a second.
The unit tests of leases and rollout ran 0.3.0's rules unless they opted in. With today's rules forced on, one of them panicked, because it asserted what no new cluster does.

## Options for old logs

A controller takes a snapshot only after 250,000 commands, so a quiet cluster of 0.3.1 can still hold commands of 0.3.0. None of these options was measured, since none costs time on the main path.

| option | why not, or why |
| --- | --- |
| Refuse an old log, and have the old release take a last snapshot | It deletes every old rule. But 0.3.1 has no such step, so each operator would need a 0.3.2 first. |
| Keep a frozen copy of 0.3.1's state machine, only to replay | New code would have no gates at all. But it copies about 10,000 lines, with the ledger and the policy tables, and each minor release would add another copy. |
| One integer revision, and one table of named rules | Chosen. An old branch stays only where a rule changed, and its name says which. |

The revision rides on each controller's first command, which already had to precede all others. So no roll call is needed, and no command of the new release can meet unconverted records. Reads wait for it too.

## How an ungated change is caught

The unit and property tests of 0.2.3, 0.3.0 and 0.3.1 were run at their own commits, with a hook that recorded each history, its refusals and its last snapshot. Sixteen more random histories of 0.3.1 added guests, notes, restores and a revision in mid-log.
Each must replay to the same bytes, and must give the same upgraded state from the log as from the snapshot. The state is written in the format of its revision, which is what makes comparing bytes possible.

It caught its first change within ten minutes, and that was one that looked harmless: a reworded refusal. A keyed request's refusal is stored, so its words are part of the state.

## The hold

An upgrade ends every session. 0.3.0 then confirmed nothing until every host had rejoined or been declared off, which a fleet of thousands never achieves.
An old host keeps its lease only through a majority of a panel that it knows. So it is enough that no old panel has a majority left, and that one lease then passes. Restores already tracked that, for witnesses that move.
The model `Upgrades` agrees, and breaks if the wait is skipped, is one seat short, ignores the previous panel, or counts a join from another address.

From 0.2.3 the hold still waits for every host. Its witnesses followed other rules, which the model does not cover.

**A trap found on the way.** `Restoring` meant "held, and restored at some time". An upgrade of a cluster that had ever been restored would have counted as a restore, and each new agent would have withheld its tenants until the hold ended.

## What it costs

Pings went 100 times a second, between five hosts that restarted at once, in namespaces of one busy 32-core machine. This was before NAT and disks were rebuilt.

| from | traffic stopped for, four flows |
| --- | --- |
| 0.2.3 | 1.62 to 1.65 s |
| 0.3.0 | 0.06 to 0.10 s |
| 0.3.1 | 0.03 to 0.18 s |

Open connections are reset, which the rolling upgrade avoided.
