# What a reading of the code of moves and stores found

## A mirror that failed kept its guest paused for five seconds

In the pause, the source ends QEMU's copies while it also offers the checksums of an emulated guest's memory. If the copies failed, it still waited for the target's answer to those checksums, which never came.
So the guest stood still until the pause's limit. The failure now breaks the link at once. `TestTheTargetHasEveryPageAsTheSourceLeftIt` begins with such a move.
The target also heard nothing more while those checksums waited to be read, so it named its own symptom. The link now holds one early message, and goes on listening.

Under KVM the agents had exchanged empty lists of checksums. They now leave the step out, by QEMU's own word on whether it emulates. No machine with KVM was at hand. The agents' side of that path has passed the test of a live move once, with an emulated guest that they were made to take for one under KVM.

## Keeping a disk could crash every controller

When the log turns away from a disk in a handover, it retires that disk and then marks it as kept. Retiring drops the record if the host has since been started with another kind of VM,
so the second step read a record that was gone. Every controller would have crashed on that command, and again at each replay. The disk is now kept from its earlier record.

## The test of a store that fills failed once

`TestAStoreThatMovesFillsAndGoesMissing` failed once on a slow machine, and then passed over 60 runs. The first guesses were races in the store, and none could be shown.
The test's guest appends to one file on FAT, and powers off without ending that writer. If it does so between the file's new cluster and its new length, the next boot turns the file system read-only at its first append.
The guest then writes nothing, so it is never paused, and the test waits in vain. With the disk held to 200 operations a second, a guest became read-only within a few stops.
Each boot now has a file of its own. The failure's log was not at hand, so it is not proved that this was its cause.

## The test of the console's room had been weakened

So as not to depend on the guest's speed, the test had been changed to wait for one moment at which the log was small.
The trimmer now looks every 50 ms in place of 500, and the test again fails if the log is ever seen over 1 MiB. Beside CPU hogs it was never seen over 530 KiB.
That is still a race, but a wide one. The guest prints about 350 KB a second, so the trimmer would have to stand still for 1.5 s while its guest ran at full speed, and load slows both.
