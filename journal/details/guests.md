# Details of guests

These add to [the manual's page](../../docs/operators/guests.md).

## What a guest sees

The NoCloud disk has Rock Ridge and Joliet names. The system UUID follows from the ids of the VM and its tenant. An SSH key in OpenSSH's form may have options and comments, and RFC 4716 is the form that PuTTYgen saves.

## Power

A guest that is stopped while its image downloads never boots.

If a guest still runs a minute after its power button was pressed, the stop fails, and the VM stays `running` with that reason.
If it powers off within the next 15 minutes, that counts as a late stop and not as a crash. So if you have called the stop off, the guest is started again.

A stop or a reboot presses the power button once. A booting guest can miss a press, so the host waits until its kernel has enabled the button,
and presses a second time after 20 s if the guest started under three minutes ago. Guests are not offered suspend.

The unit `palisade-guests`, which the agent's unit starts, shuts a host's guests down when the host shuts down, and waits up to five minutes for them.
It works whether or not the agent runs. It touches the store only for a guest that has yet to be [renewed](../../docs/operators/guests.md#renewal), so a store that hangs or is hidden does not hold it up. After the next boot the agent starts the guests that are meant to run.
Without systemd, run `palisade agent stop-guests` before the shutdown, and then stop the agent, which [gives the host's lease back](../../docs/operators/operations.md#shut-a-host-down). If you then do not reboot, `palisade agent resume-guests` lets them start again, and makes a `stop-guests` that is still waiting fail.

## Renewal

The guest keeps its memory and its connections. It pauses twice. Packets wait meanwhile, for as long as its network device has room, but up to three are lost. For an idle, emulated guest of 192 MiB, the longer pause took 118 to 169 ms in nine renewals on four cores of a busy machine.
The second pause grows with the guest's memory, which is compared as in [a live move](../../docs/operators/moves.md#a-live-move). Both also wait for the guest's writes to reach the store. A guest that changes its memory too fast is slowed, and at last paused for the rest of the copy.

If the guest is being stopped, moved or snapshotted, or is paused, that comes first, and the renewal is tried again later.

## On the host

Images and disks are in the host's [store](../../docs/operators/disks.md#the-store). Guests keep their connections while the agent restarts, and start again after the host reboots.
QEMU opens a guest's disk with `O_DIRECT`, so only images take room in the host's cache. Its monitor's socket is under `/run/palisade`.

Placement counts QEMU's own memory beside a guest's: 160 MiB, 8 MiB for each CPU, and a 128th of the guest's memory. Tenants' quotas do not count it.
A QEMU that takes more is the OOM killer's first choice. The agent, while it runs, kills a QEMU that takes twice as much. One that has begun a live move may also take as much as its guest's memory, for the writes that it copies.

QEMU runs as a separate user for each guest (ids from 1879048192), with no capabilities, under seccomp, in an empty network namespace.
No tenant's text is on its command line. It can still read files that every user can.

Each QEMU has a small companion, `palisade-trim`, which keeps its logs within their room, and [watches its disk](../../docs/operators/disks.md#how-it-works), even while no agent runs. It ends with its QEMU, and the agent starts one for any QEMU that has none.

## Tests

It tries most faults of a live move at only one step. To try each at every step, which takes about ten minutes, run `make test-qemu QEMU_TESTS="'-v -run WhateverFails -all-faults'"`.

The suite has not run on a Linux 6.1 host. There, two guests passed a one-off test of DHCP, rules, a revocation and the outside.
