# Finding a host that is slow

## The problem

A host that answers within its lease is never fenced. With four such hosts in 4,000, the small tenants' p99 was 400 ms, and `status` passed unless it happened to meet a change that was a second old.
Placement went on giving those hosts new VMs, and so new tenants to delay.

## Options

| evidence | outcome |
| --- | --- |
| A metric of each host's lag | It makes thousands of series, and a scrape every 15 s misses the lag of a quiet fleet. Placement cannot use it. |
| The agent's own word | It does not see the delay of its link, and a sick host is a poor witness. |
| The round trip of a lease | It misses a host that is slow only to apply. |
| The time of each acknowledgement | It is exact, but adds work to the hottest path. |
| **The leader looks every 50 ms for hosts that owe a change of over 150 ms** | Chosen. It reads two flat arrays, and measures what tenants wait for. |

The first idea was the share of looks in which a host is late. But with one change in ten seconds that share is 3%, although the host delays every change.
So only seconds with evidence count: a late one twice for the host's slowness, and one in which it was prompt against it.

If over a tenth of the hosts are late, the whole second is void. Skipping only that look would blame the hosts that an overloaded controller serves last.

The finding is logged, since placement is in the state machine. That also gives every controller the same answer, and lets a new leader go on from it.
A delay is logged again only when it has changed by half.

## What remains

A host that no change concerns [stays slow by the round trips of its lease](../bugs/leases/drained-slow-host-reopened.md). One that is slow only to apply gives no such evidence, and is reopened a minute after it has been drained.
