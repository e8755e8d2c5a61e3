# Real guests

Everything here ran on a shared 32-core virtual machine with QEMU 7.2, under software emulation.
The test guest is Debian's cloud kernel and BusyBox, 18 MB as qcow2. `Start` took 0.2 s, and the guest
ran its user data 4.4 to 5.5 s after that call began.

## The problem

QEMU must outlive the agent, so the agent cannot be its parent, hold its pipes, or keep anything in memory
that matters. And QEMU must be assumed to fall to its guest one day.

## Knowing what became of a guest

An exit status reaches only a parent, and a QMP event only whoever is connected. So QEMU is told never to exit:
on a power-off or a panic it pauses, and its run state is the answer, for whichever agent asks next. The agent
polls twice a second on a fresh connection, which leaves no session to recover. A test has guests panic and power off
while no agent runs.

Whether QEMU lives is a `flock` that it inherits, since a saved process id may have been reused. The host's boot
id is saved too: after a reboot every QEMU is gone, and those guests must be started again, not shown as crashed.

QEMU starts paused and is released once its process id is saved. An agent that dies in between leaves a
QEMU that has run nothing, and the next agent tells it to quit through the monitor.

## Confining it

| option | why not, or why |
| --- | --- |
| libvirt | A second daemon with its own state and its own firewall rules, for one kind of guest. |
| QEMU's `-runas` and `-chroot` | QEMU would parse the image while still root. |
| one unprivileged user for all guests | A QEMU that fell could open its neighbours' disks through `/proc`. |
| **a user for each guest, and only descriptors** | The files stay root's, and there is nothing to `chown`. |

These were weighed on paper; only the last was built.

An image is the operator's but comes from anywhere, and qcow2 can name a host file in two ways: as a backing file
and as an external data file. `qemu-img info` would find them, but would parse the file as root. The agent reads the 80-byte
header itself. Besides, QEMU is given the whole disk graph with `"backing": null`, and the guest's own layer names no
file at all, so the header check is there for a clear message as much as for safety.

## The console

QEMU appends to a file. A pipe to the agent would stall the guest's serial port during a restart, and QEMU's ring buffer
is lost in the crash that it should explain. A guest can write without end, so the agent punches a hole over all but the last
256 KiB. Unlike truncation, that cannot race with an append.

## Faults that the tests found

- **`/dev/kvm` opened, and did not work.** The first version used QEMU's own fallback, `-accel kvm -accel tcg`. The test
  machine has a paravirtual KVM (`kvm_pvm`) and no VT-x or AMD-V. QEMU chose it, ran the BIOS, and stopped with a register dump inside
  the boot loader. The first guesses were the sandbox, the translation cache's size and the extra devices; a
  boot with each of those worked. The agent now uses KVM only if the processor has `vmx` or `svm`.
- **BusyBox could not find the NoCloud disk**, though `blkid` read its label. The disk was 40 KB. With 1 MiB of padding
  it is found.
- **A guest had an address and no route.** Option 121 marks an on-link route by the router 0.0.0.0, and the test
  guest's script passed that to `ip route` as a gateway. The driver's own tests had looked only at the address; the
  first test with traffic found it.

## Showing that a forged packet reaches nothing

An unanswered ping proves little, because the answer to a forged address would go elsewhere anyway. So each guest prints its
kernel's count of echo requests, and the test demands the exact number of honest ones. The forger pins its gateway's ARP entry, so that its
packets really leave. Likewise TCP would hide a drop during an agent restart, so that step checks a ping stream for gaps.

## A check with a real distribution

The test guest reads its lease and its NoCloud disk with scripts written for it, so it could share a misreading with the agent.
As a one-off check, a Debian 12 disk was made with `debootstrap` and cloud-init 22.4, once with `dhclient` and once with netplan and
`systemd-networkd`, and booted on a two-host cluster. Both took the /32, the on-link gateway, the MTU, the host name, the key and the user data,
got answers to 4,000-byte pings across hosts, and stopped by the power button in 7 to 8 s. Emulated, each needed about 100 s to get that far, so it is not part of the suite.

## A restore must not delete disks

The agent destroyed every VM that its assignment lacked. After a restore that is every guest created since the backup, so recovering the
controllers would have deleted tenants' disks. No test failed: it was found in review, and the manual even said so.

Absence means "deleted" only within one epoch. Tombstones in the state would say it outright, but would have to be kept for as long as any host is
down. Instead the agent records the epoch that knows all its VMs. An assignment from another epoch has the VMs that it lacks set aside: tap device
removed, power button, folder moved to `kept/`. The new epoch is recorded only after the last of them, so a crash or a lost record can
keep a disk too many but never one too few.

## The manual, run as written

The commands of the guests page and of the restore were run on three controllers and two hosts in network namespaces, with the
daemons started directly and not by systemd.

| what | measured |
| --- | --- |
| `vm stop` of a guest that ignores the power button | 60.3 s, in each of three runs |
| `vm create` while a frozen guest is being deleted | 3.04, 2.37 and 2.38 s, for the whole command |
| a failed download is tried again | after 66 s, once |
| Debian 12 with `dhclient`, from `running` to the end of its user data | 52 s, once; it stopped in 5 s |

Two guests made after a backup, one on a qcow2 image and one on a raw one, were set aside by the restore. A 2 MiB file on each came back with its checksum.
The run found three faults:

- **Its way to recover a disk showed the disk to every tenant.** It said to make an image and create the VM from that. Images belong to the whole
  cluster: a second tenant booted this one and read the file. Nor can an image be removed while a VM uses it. Linking the two kept files into a
  stopped VM's folder needs no image, and is now tested.
- The kept folder's name ends in a time, which the `cd` left out.
- A host that was switched to `--vms qemu` while it ran namespace VMs left one of them running, even after its deletion. We first only asked for an empty host in the manual. But a lost
  `/etc/default/palisade-agent` would do the same to real guests, so the agent now refuses to start beside VMs of another kind.
