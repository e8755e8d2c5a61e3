# The manual on a real system

Until release 0.2.0 the guides were tested in namespaces, with a stand-in for `systemctl`. We took that for enough, since the units only start a static binary.
It was not: a real system has udev, a shutdown and an out-of-memory killer, and each found a fault.

## The package under systemd

Nine emulated machines (two cores and 2 GiB each) ran Debian 12 with Linux 6.1, systemd 252, udev, networkd and sshd. Every command of the deployment and operations guides
was taken from the files as written. Reboots, power cuts of controllers, restarts of networkd, nftables and systemd-sysctl, and the package's removal followed.

| fault | how often | fix | afterwards |
| --- | --- | --- | --- |
| udev replaced the tunnel device's random MAC address. The kernel then erased its permanent neighbour, so the host's VMs reached no other host, while `status` said healthy. | 4 of 6, then 3 of 10 creations; once after a reboot | The agent sets an address, which udev respects. A `.link` file covers tap devices. | 0 of 10 |
| A namespace VM ignored SIGTERM. | A reboot took 113 s | It ends. | 22 s, with fewer VMs |
| Namespace VMs inherited the agent's shield from the out-of-memory killer, and any such kill restarted the agent. | always | Their score is reset; `OOMPolicy=continue`. | The agent stays up. |
| `apt remove` left the services running. | always | Package scripts. | |

The first is a needless drop that no checker of ours could see, because none of our machines ran udev.

## A setting that the wall rests on

After `nft flush ruleset`, only the reverse path check keeps a VM in. udev applies `sysctl.d` to each new device, so `net.ipv4.conf.*.rp_filter = 0` turned it off on every port.
Our first answer was a warning in the guide. A test then showed that the two together let a VM's packet reach its host, so we weighed three fixes:

| | why not, or why |
| --- | --- |
| Set `conf.all.rp_filter`, since the kernel takes the greater of the two | It changes the operator's other devices. |
| A routing rule for each port | The rules are a list that every packet walks, and delivery to the host comes before them. |
| Read each port's settings every second, and set them again | Built first (df28157), and removed; see below. |
| Set them again when the kernel says that they changed | Chosen. It also undoes a restart of systemd-sysctl. A flush would still let a VM out while the agent is down. |

**Polling passed the whole suite, and broke the bench.** We had guessed 10 µs a read. With four clusters of 40 kernel hosts side by side, the hosts took 6.5 cores in place of 2.5, the load 52 s in place of 16,
and all three seeds of `host-faults` lost 10 healthy leases and dropped 591 to 3,176 allowed probes. `laptop` did not finish. We took no profile. `BenchmarkReadSetting` later gave 15 µs a read alone, 21 µs beside 80 other namespaces and 52 µs beside the 320 of that arrangement (middle of three, one reader).
So reads do slow with the namespaces, but 19,200 a second at that price are one core, where the four clusters lost 16. Readers may contend; we did not measure that.
With the kernel's news (c601dc3) the same four seeds passed, and a reset is undone in 1 to 2 ms.

**That lost news in a burst.** Resetting two settings on 250 ports left 10 to 52 open in each of ten tries: after an overflow the kernel drops news unannounced until the socket is empty, and we swept before emptying it.
981d130 sweeps afterwards, and also every minute or two, since `src_valid_mark` makes no news. No port then stayed open in 33 bursts, which were undone in 79 to 148 ms.
News every 5 ms from any device still put that sweep off for as long as it lasted, and the sweep wrote blindly and logged nothing.
Since df7a3bb it runs at its deadline, reads before it writes, and follows an overflow as soon as a read that does not wait finds the socket empty.

**At 981d130 the same four seeds did not all pass.** `host-faults` with seed 106575054 had two changes wait 5.6 and 5.9 s where the checker allows 5, and 646801127 left one VM's creation unanswered, which breaks no promise.
Release 0.2.1 went out with that untraced.

## A power cut that took six seconds

We suspected the guard, and the reboot that starts at 21 s. It was the wipe that follows, and the fault was the bench's. Times are the bench's, matched to the leader's log:

| s | what happened |
| --- | --- |
| 38.0 | The `laptop` cluster beside it ends, and deletes its 1,200 ports one by one, until 45.0. |
| 38.4 | The wipe kills host-30's agent, and starts to delete its ports one by one. |
| 38.9, 39.3 | The two changes are sent. |
| 39.6 | The leader fences host-30. |
| 44.5 | Its last port is gone. The record dates the wipe from here, more than 5 s after both changes, so it excuses neither. |
| 44.8 | Its lease is lost, and both changes are answered within 20 ms. It held them for 6.4 s from its death, where 6.5 are promised. |

The kernel waits for each device that it deletes (27 and 46 ms in two tries), and all namespaces share its locks. So a power cut took 3 s in release 0.2.0 as well, and there too every later step ran late:
the reboot and the wipe, which the workload starts together, began 3 s apart. The guard's part was to lengthen the load, from 11.4 to 14.0 s for 4,800 ports in one kernel (one round of four clusters each way), and it was not running on a host being cut.
Release 0.2.1, run again on a busier machine, took 7.5 to 9.3 s for the wipe, again while `laptop` was being taken down. None of those four runs reached a verdict: their hosts did not stop within 10 s.

6611781 deletes a host's devices in one request: 100 ports take 0.1 s where they took 2.6. The checker and the workloads were not touched. In the same arrangement, all of 12 runs of `host-faults` and 4 of `laptop` then held every promise,
with no change unanswered. Both old seeds ran twice, 627703397 once, and seven were new. The eight runs of `laptop` that timed the load held too.

The unanswered creation was an answer of `vm_failed`. Its logs were not kept, but the second run of 0.2.1 gave two, each in the instant when the wiped host lost its lease: "the change is enforced, but VM vm-1241 is unreachable".
A VM that has run is not moved, since it may have a disk there. We infer that it started while its creation waited behind the rebooted host, and that its own host was then wiped.

## The upgrade from 0.1.0

Three controllers and five nftables hosts were upgraded by the guide while a client wrote. None of 2,029 confirmed writes was lost, and the slowest took 301 ms. None of 13,291 pings between hosts was lost.
A backup of 0.1.0 restored on both releases. A dead host held a barrier for 6.3 to 6.4 s in three tries on the mixed cluster; the 36.5 s that the changelog allows did not occur.

The guide's loop checked no agent. A host counts as healthy for about a second after its agent stops, and all five were restarted in 0.2 s. It now pauses.

## The guides again, at 850ee36

The same nine machines, built afresh, ran every command that `make test-dist` runs, with power cuts of controllers and one removal of the package. None failed.
In namespaces, the guide's loops upgraded the binaries of 0.1.0 and of 0.2.2 with none of 5,020 and 5,044 pings lost, and both ways to recover a guest's disk worked.

Three of 20 probes on the emulated machines said "delivered, but no answer came back", for some or all of their packets. Two were a new VM's first, and one followed the agents' restart.
We suspected the tunnel, as under udev. But each sender's port had counted as many packets in as out, so the answers had come, and we infer that they missed the probe's 500 ms. The nine shared 12 busy cores.

## Release 0.3.0, at 81f66a2

Nine emulated machines as before (1.5 GiB each) were set up with 0.2.3's package, and upgraded with `apt`. They then followed every `sh` block of the operations guide, and one host was erased and enrolled afresh.
No command failed, and no daemon was killed or logged an error, so the controller's sandbox admits the datagram link. All 18 probes after the upgrade were answered. VMs were namespaces, not QEMU guests.

One VM pinged another on a second host ten times a second:

| while | pings lost |
| --- | --- |
| 0.2.3 ran alone, and `apt` installed the package | 257, in nine gaps of up to 20 s. Its agents took about a core each, and the machine that ran the emulators had a load of 100 on 32 cores. |
| new controllers ran beside those agents | 3. The guide says that traffic flows here, and in namespaces none is lost. We suspect the same starved agents, and did not show it. |
| the agents were upgraded | 51, in 5.7 s |
| networkd, udev, systemd-sysctl and nftables were restarted on both hosts | one for each host, in the second when networkd configured its uplink again. We did not try that without Palisade. |
| every controller and agent was restarted | 0 |
| the cluster was restored twice, and lost its majority | 0 |

The `.link` file is gone, and udev broke nothing: the ports and the tunnel are now in a namespace that it does not see.

## The console

Its chart stayed empty under the CLI's changes. The chart is of one controller, and the client began at its second endpoint, so a program that makes one call never used the first.
With 300 VMs and 12,001 rules, each page loaded in 50 to 80 ms, timed once. Without a quorum, a reloaded page can say "Loading…" for its whole patience of 10 s.

[guests.md](../decisions/guests.md#the-manual-run-as-written) has the same exercise for QEMU.
