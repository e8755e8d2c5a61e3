# Hosts that are short of CPU

## The problem

Release 0.2.1 broke two promises in two runs of `kestrel-x5`, when a machine with 555 hosts ran out of CPU ([scale.md](scale.md#release-021)). Its hosts were summoned, gave up connection after connection,
were fenced and lost their leases. We put it down to the handshakes. That was the smaller half.

To have it on demand we ran `kestrel-x5` for 60 s, and gave three of the 36 four-core machines for hosts one, two and three busy loops for 15 s, at the workers' priority. The machines were a quarter to a half idle before that.

| build | seed | load, s | p99, ms | leases lost | bounded wait broken |
| --- | --- | --- | --- | --- | --- |
| 0.2.1 | 381897647, 62965582 | 71, 76 | 12,328; 14,818 | 834, 1,963 | 62,764; 118,294 |
| Stay if behind, and back off; replicas take turns (3d6f872) | 658613315, 392698965 | 74, 78 | 678, 543 | 0, 0 | 0, 0 |
| Stay if behind, alone | 896258928 | 77 | 24,964 | 1,443 | 146,306 |
| Stay if behind; replicas draw lots (dfce892) | 177830606 | 72 | 7,090 | 331 | 15,831 |
| That, and a pace for hosts that stay late (490163d) | 243858930, 614598069, 826972141 | 91, 92, 101 | 962; 1,359; 5,253 | 1, 0, 2 | 0; 0; 7,557 |
| The same, with twice the busy loops | 60704675 | 101 | 5,278 | 66 | 7,568 |

The last two rows met slower machines, as the time to load shows: their cores had begun to wait for the physical ones, and p50 was twice as high before any loop started. The three leases of the last row but one were lost
[as the fleet started](#the-first-lease-of-20000-hosts), not under the loops. A run of the fourth build with three times the loops reached a p99 of 18 s, and was stopped. The runs are few and the collapse either comes or does not,
so the second row's luck cannot be told from its design.

## Whose delay is it?

A summoned host leaves a controller that has not answered in 180 ms. In a starved host the answer has come, and no one has read it.

| | why not |
| --- | --- |
| Measure how late the agent's timers fire | Go runs a goroutine that a timer wakes before those that the network woke, so we expected that to miss it. |
| Double the patience after every move | Five tries at a lost connection must fit before a fence. |
| Keep the old connection while trying the new | It still pays for the handshake. |
| **Ask the connection** | Chosen. It waits for the agent if the socket has unread bytes, or its goroutine is anywhere but in a read or a dial. |

The first version also doubled the patience each time that the host was behind. A review showed that this outlived the shortage: a host that had recovered then took over a second to leave a paused controller in 9 of 100 seeds. It went.

## The summonses were the load

With the handshakes gone the machine still collapsed: its hosts now stayed where they were, and were fenced all the same. Arithmetic that we should have done first explains it. Each of 20 replicas sent a late host four copies, ten times a second,
or one copy if over 100 hosts were late. That is 200 to 800 datagrams a second, for a host whose ordinary work is 25 updates. The machine's time in the kernel rose by a third. We did not profile it.

- **Replicas take turns** by their place in the list of controllers (083714f). A review found turns going to replicas that were dead, or had no host to relay through: up to 1.8 s to move, and fences.
- **Every replica relays, and turns apply only to direct datagrams.** That mended those cases in the simulation, but leaves a long list as it was. We did not run it.
- **Replicas draw lots**, among the peers that have passed on acknowledgements in the last 500 ms. Chosen. Such a peer is up and has hosts, and no message is added. The review's stories take 0.69 s at most.

Fifty datagrams a second were still too many. A host that is late for 1.5 s and not fenced must be answering, so the leader now lists it a quarter as often. The price is that such a host needs up to 300 ms more to leave a controller that then fails.

On a real host one agent gets these datagrams, and they cost it little. It is packing 555 hosts on a machine that makes them matter.

The pace first applied to every host. An audit then cut one host from its controller 30 times running, and 24 of 100 seeds took over the promised second. It now applies only while over 32 hosts are late. The runs with busy loops were not repeated after that.

## The first lease of 20,000 hosts

When all enrol in the same instant on slow machines, reads stall for 4 s behind the joins. A host that got its lease just before then needs the witnesses. We ran that start alone, with 200 small tenants after it.

| build | leases lost in each run |
| --- | --- |
| 0.2.1 | 0, 15 |
| 1683634 | 0, 84 |
| The first panel is filled from hosts that have joined, heard or not | 2, 0, 0 |
| That, and no move during the first lease (ac0121e) | 2, 0, 32, 0 |

Logs from a scratch build showed a first panel of one seat, whose host had no lease for 3 s and so could not vouch. We took that for the cause, but the run that lost 84 had five seats. The victims that we traced had been sent to another replica, so we stopped that, and
the next ones gave up by themselves. The seats go to the oldest sessions, and those are the hosts whose first renewals meet the stall: they are leased 3 to 6 s after the luckiest.
These runs show no gain from either change. [joins.md](../decisions/joins.md) has what did help. The rule about moves is gone again, and the one about the first panel stays, since a panel of one seat is wrong whatever it costs.

## What is left

- A host that needs over 1.15 s for an update is fenced, as bounded wait demands, and one that stays so slow loses its lease. Nothing refuses changes for the sake of so few hosts.
- Controllers that are short of CPU do the like to their hosts ([measuring.md](measuring.md#runs-that-broke-a-promise)).
