# Renewing guests in place

[The manual](../../docs/operators/guests.md#renewal) has the design. Everything here ran under emulation with QEMU 7.2, on four cores of a busy machine.

## The problem

Guests outlive the agent, so each kept the faults of the release that had started its QEMU. One from before 0.5.0 lost a write that its store failed, and the only advice was to reboot it.
Every guest stayed paused for good after one failed write-back, since QEMU trusts no later flush of a file that it writes through the host's cache.
And a host's shutdown kept its marks and found its monitors in the store, so it hung with the store and missed the guests of a hidden one.

## Getting new arguments to a running guest

| option | verdict |
| --- | --- |
| Change them through the monitor. | `werror` is fixed once a device is made, and no monitor can be added. By reading. |
| A live move. | It needs another host and a copy of the disk, ends masqueraded flows, and refuses emulated guests from before 0.4.0. |
| Save the guest to a file, end QEMU, and load it. | A load that fails loses the guest. Not built. |
| **Migrate it into a successor on the same host.** | The old QEMU is there to go back to until the successor has been checked. |

**One rename decides.** The guest is the QEMU that answers at `qmp.sock`, and nothing tells another to run. A verdict in the store, as a move has, would fail with the store, and needs no sync here: the host's power takes both QEMUs.
The note of a renewal names each QEMU by its monitor's socket. A process id exists only after the fork, so an agent that died in between would have left a successor that nobody knew.

**The edition is in QEMU's environment.** In the guest's record it would have had to change with the rename, in a store that may be full.

**The memory passes through the agent.** With a socket between the two QEMUs, the copy would go on after the agent's death, and the guest would then stand still at the switch.

**A host that is short of memory renews twice.** The first successor keeps the memory in a nameless file of the store, and is itself outdated. Each hop is an ordinary renewal, so there is no second protocol. The test tells the agent that memory is short. No host was really starved.

## The tap

The first trial of the idea never looked at the network. QEMU's source showed that any QEMU which starts sets the length of the tap's virtio header to 10 bytes, while a running guest uses 12. That would garble every packet until the switch, and for good after a renewal that fails.
So the guest stands still while the successor starts, and the length is put back before it goes on. To put it back with the guest running would race with a guest that negotiates another.
The successor's hardware is read only afterwards, to keep those hundreds of commands out of the pause.

A QEMU that stands still reads one packet and keeps it. So a renewal loses up to three. The test of upgrades found that, as two further gaps of one ping each, and now allows the guest exactly that.
A queueing discipline that holds packets before the tap could save them, but would be one more thing that a killed agent leaves behind. It was not built.

The successor also turns the tap's offloads off, and on again as it loads the guest. After a renewal that fails they stay off until the next, so the kernel segments what the guest receives.

The longest gap in a peer's pings was 118, 118, 122, 124, 129, 137, 137, 158 and 169 ms in nine renewals of an idle guest of 192 MiB. A whole renewal took 0.8 to 2.3 s.

## O_DIRECT

It had been rejected for its race with the pulse, which [the seal](store-seal.md) has replaced. Images stay in the cache, where guests share them.
It is not free. These are three runs each of `qemu-img bench` on a new qcow2 file, at a load average of 77 on 32 cores:

| work | with the cache | direct |
| --- | --- | --- |
| 20,000 writes of 4 KiB, 16 at a time, with a flush after every 16 | 0.73, 0.78, 1.07 s | 2.39, 2.72, 3.05 s |
| 500 writes of 1 MiB, and one flush | 0.21, 0.22, 0.23 s | 0.46, 0.53, 0.57 s |
| 8,000 reads of 4 KiB, one at a time, of what was just written | 0.16, 0.17, 0.19 s | 0.44, 0.50, 0.55 s |

`aio=native` may win some of that back. It was not tried, since its submission can block QEMU's main loop, and with that the monitor, on a store that hangs.

## The host's shutdown

Monitors, marks and a copy of each record are in `/run`, and a guest counts as alive while its monitor's socket accepts. The test hides the store behind a FUSE mount that never answers.
A host may shut down between the package's upgrade and its guests' renewal. Those guests are found among the machine's processes, and only for them is the store touched, also to tell an older agent that they have not crashed.
That was tried with the agent of 0.5.0, which started its guest again afterwards. The agent of 0.2.3 knows no such mark, and shows the guest as crashed.

## Tests

One test abandons a renewal after each of its steps, with and without the successor's death, and another kills a real agent at seeded times under traffic. Guests of 0.2.3, 0.3.0, 0.3.1, 0.4.0 and 0.5.0 were renewed by the real programs.
Four faults were put in by hand, and each failed its test: no `O_DIRECT`, no repair of the tap's header, no mending of memory, and a shutdown that does not settle a renewal. They are not among the mutants, whose tests boot no guest.

## Not done: the disk's limit

`disk-reset` stays open. The test machine binds the `io` controller to version 1 of cgroups, so `io.max` could not be shown to work.
It would also slow the reads that QEMU makes for a snapshot or a move, which the manual promises not to count, and does nothing on a store with no block device. So QEMU's own throttle could not be deleted.
