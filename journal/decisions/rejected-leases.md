# Designs for leases that were not built

Each was weighed against release 0.5.0. [rejected-leases.patch](rejected-leases.patch) adds their models to `internal/lab/model`, where `go test -run TestProposed` runs them. The times are from at most 180 hosts on four cores of a busy machine. A figure on paper is marked so.

## A dead host's five seconds

One silent host holds its tenants' changes for a lease. On paper that reaches a fleet-wide tenant's p99 at about 170 unclean deaths a day, and its p99.9 at 17.

| option | what it gains | why not |
| --- | --- | --- |
| A lease of 1 s | A dead host cost 1.02 s, against 5.03. | Six agents that restarted for 1.5 s lost six leases and 567 allowed packets, against none. |
| A pulse: the filter also needs an echo every 800 ms from any of two or three guardians in its rack | About 1 s. The model `Pulses` holds in 9.2 million states, with elections and a guardian's reboot, and catches eight flaws. | A host that hears nobody would go dark after 0.8 s, where today it has 4 to 5. It adds a process and a second deadline to both filters, and a dead rack still costs 5.25 s. |
| Peers stop accepting a fenced host's packets | No wait. | Pairs on one host, and traffic with the outside, pass no peer. Both variants break One firewall in the model. |

## Most witnesses are lost

A random third of the racks takes most of 5 seats 21% of the time, and most of 15 seats 9%, on paper. So more seats help little.

A witness could instead vouch only while most of the fleet is asking it, so that a leader which has lost the panel could name another. The model `Quorate` holds for three and four voters, and catches six flaws.
But an outage would then darken every host if half of them were gone too, which today it does not.

## Darkness

| option | why not |
| --- | --- |
| Policy on disk, so that a host can reboot in an outage | In the model `Resumes`, a copy that is saved in the background leaks after a crash, and one that is synced before each acknowledgement leaks from an old disk. Only a clean shutdown's is safe. Nor would it speed a zone's return: one from a cut, with its policy in memory, took 23 s, and a cold one 24. |
| Leases for each zone, so that one which is cut off stays lit | The other zones could then truthfully confirm no revocation of its tenants. |

## A change's way

| option | why not |
| --- | --- |
| Hosts deny while the change commits | An election that loses the entry leaves a needless drop, which the model `Answers` shows in three steps. |
| Redundant datagrams against loss | Updates are cumulative already. Repeats by relays and quicker chases gained nothing at 1% loss, where [a false mark of slowness](own-path.md#a-fast-link-that-stayed-slow) was the cause. |
| Hosts fetch policy when a packet needs it | It was not modelled. A packet would wait for a controller, or be dropped in an outage. |
