# Copying one guest's folder back damaged other tenants' disks

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of the operator's tools. Release 0.3.0 has it too.

**How it showed.** An operator copied a folder back with `cp -r`, which broke off in `base`. Another tenant's guest lost half its image, and so did every new guest on that host. All were `running`.

**Cause.** Every `base` was a hard link to the file that all guests of the image read, and `cp -r` writes in place.

**Fix.** Folders link to a spare copy in `images/spares/`, and QEMU reads the original, to which no folder leads. A spare that was written to is mended from the original, within a minute or before it is next linked. The original's checksum is checked first, and a damaged one is fetched again. A new agent relinks the folders of 0.3.0 while their guests run. Folders that come back linked to each other get the spare at their next boot.

A copy into a spare at first kept every guest of that image from starting, since its folder seemed to be under way. A model tester found that, and a spare no longer counts.

**Test.** `spares_test.go` in `qemu`.

**Cost.** A second copy of each image on each host, written at its first use. A host that would be left with less than the image's size or 1 GiB keeps its old links until it has room, and new guests of that image fail there.
At first only the relinking asked, and a model tester saw one create fill the disk and crash a neighbour (`TestASpareNeverFillsTheDisk`).

**Rejected.** A copy for each guest: the upgrade could fill a host's disk. No `base` in the folder: a saved folder would need the image's URL to last. `chattr +i`: it forbids links and removal too.
