# Why kernel hosts were slower than packed ones

`ovn-match` puts 50 hosts, three controllers and the driver on 8 cores. On a quiet machine its p99 was 11 to 16 ms with the userspace filter, and 59 to 117 ms with the kernel's (c68e61d, three runs).

**We guessed that the filter's apply was slow.** It rebuilds a group's tree for each edit, and sometimes makes a new map. But a profile of all processes gave it 1.5% of the CPU.
The hosts took 4.2 of the 8 cores, and nearly all of that went on waking up.

| cause | whose | what we did |
| --- | --- | --- |
| The repair loop listed devices and tc filters ten times a second, and each port's filters every 0.8 s. That was 44% of an agent's own profile, under the one lock of the machine's networking. | the product's | It subscribes to netlink's notices, and lists only after one. |
| The check for shadowed ports asked for TCP sockets in every state, so Linux walked all connections. | the product's | It asks only for listeners. |
| `unix.ClockGettime` tells Go's scheduler of the call. In an idle process that wakes the monitor thread, which then naps every 20 µs. That thread took 13.5% of all CPU. | the product's | A raw system call. |
| Each host's process had a watch for stalls that woke 200 times a second, and a tap that woke for each of the agent's own datagrams. | the bench's | Kernel hosts have no watch, and so no excuse. The tap has a filter. |

The first two together took the hosts from 4.0 to 4.4 cores down to 3.7, and p99 to 53 to 83 ms, in three pairs on a quiet machine.
The last two then took them from 3.5 cores to 1.8, and p99 from 118 to 26 ms, in single runs on a busy one.

A survey still runs every 0.8 s, for what the kernel announces to nobody: settings, pins, sockets and the firewall's counters.
