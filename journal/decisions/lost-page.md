# The lost page, and the large guest that did not move

These were two [leads on live moves](../bugs/guests/leads-on-live-moves.md). Both have now been reproduced, with Debian's QEMU 7.2.22.

## The lost page

One page differed after 3 of 30 [live moves](live-moves.md) on overloaded cores. The suspect was `notdirty_write`: an emulated CPU sees that a page is dirty, and only then calls `tlb_set_dirty`, which takes a lock and stops the noting of writes to that page.
If the migration clears the bit in between, the page stays clean whatever the guest writes.

[The trial](../measurements/guests/lost-page.py) migrates a boot sector that counts in 64 pages. A breakpoint of gdb delays the CPU either at the entry of `tlb_set_dirty`, inside the window, or at its return, just outside. Both slow the guest alike.

| the delay | runs | runs that lost pages | pages lost, of 64 |
| --- | --- | --- | --- |
| none | 15 | 0 | |
| at the entry | 13 | 10 | 2 to 63 |
| at the return | 13 | 0 | |

The three runs at the entry that lost nothing ended within nine passes. So did seven at the return, whose other six took 29 to 265. So the race is real, and needs only that the CPU's thread lose its core there, which fits the overloaded machine. Whether those three old pages went this very way cannot be known.

QEMU's master branch has the same lines, and mended another such race in 9304830d56. So no newer QEMU is a cure, and conda-forge had none to try. The comparison of memory is the fix, whatever the cause.

KVM runs none of that file, but no guest has run under KVM here. So the comparison now runs there too, and in renewals. It would have made a large guest outlast the pause's fixed 5 s, so that limit grows by a second for each GiB.

## The guest of 4 GiB

The guest had two CPUs, and two writers that rewrote 3 GB through its cache.

| release | the source's store | result |
| --- | --- | --- |
| 0.5.0 | the machine's fast disk, with four busy loops on the same cores | Two moves succeeded, in 40 and 46 s. |
| 0.5.0 | ext4 on a device that writes 60 MiB a second | The move failed after 33 s: "its QEMU does not answer". |
| with `O_DIRECT` | the same slow device | It succeeded in 27 s. |

The slow rows are one run each. The first guess, that busy cores were the cause, was wrong. QEMU flushes the disk as it stops the guest, and holds its main lock meanwhile. Gigabytes were waiting in the host's cache, so the monitor was silent for over the 10 s that a move allows.
With `O_DIRECT` nothing waits there. The messages of the two first failures were never found, so this is a cause that fits them, and no more.

A renewal meets the same flush in the old QEMU. So the agent syncs the layer before and during the copy, and allows that QEMU a minute.
