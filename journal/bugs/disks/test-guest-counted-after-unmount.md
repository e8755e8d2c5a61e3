# A stopped guest seemed to have lost its last count in an upgrade

In some trials of the upgrade from 0.2.3, a guest that had been stopped beforehand found one count less than it had printed as synced. No data was lost.

The test guest's power button unmounts `/disk` and then powers off. In between, the counting loop can write `/disk/count` once more, into the guest's memory.
A guest that printed the device of each write showed that. With 0.2.3 alone, 6 of 8 stops were one short, and in each the last write had gone to the device of the root file system. Every count that had gone to the disk was found. Through an upgrade, four stopped disks kept every byte after their headers.

A script that counts on `/disk` should begin with `cd /disk`, which makes the unmount fail.
