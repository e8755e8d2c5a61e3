# Rescue

## The problem

A guest that does not boot could only be exported, mended elsewhere and imported. A rescue boots another system beside its disk.
The usual rescue image is the VM's own, so both disks have the same UUIDs and labels, and GRUB, the initramfs and `fstab` may each pick either.

## Keeping the own disk from booting

The options that lost were judged on paper, and not built.

| option | verdict |
| --- | --- |
| The order of the disks | It decides only what the firmware boots. udev gives a UUID's link to whichever disk it likes. |
| Change the rescue disk's UUIDs | The host would parse and edit guests' file systems, of every kind. |
| Refuse the VM's own image | Two releases of one distribution share labels too. |
| Plug the disk in after a delay, or at the first write | A slow boot outlasts any delay, and GRUB writes too. |
| **Plug it in at the guest's first DHCP request** | That comes after the root is mounted, and the agent already serves it. The disk goes in before the answer, so no restart of the agent can lose the event. |

An image without DHCP or hot-plugging needs `--attach-at-boot`. The firmware is strict, which even then hides the own disk from the boot loader.
We had guessed that it was needed to keep the firmware from going on to the own disk, but SeaBIOS tries only its first disk anyway.
The first version missed that a reboot from within keeps QEMU, and so the plugged disk. Such a reboot now ends the guest. It is not started again, since a QEMU that is asked later cannot tell a reboot from a power-off.
A guest's record names the rescue that it was started in. Otherwise `vm start`, which calls off a reboot that the guest has ignored, would take the VM's own guest for the rescue system.

Debian 12 with cloud-init, GRUB and `root=UUID=` was rescued from its own image once. Both partitions had one UUID, the root was the rescue disk's, and the VM's key and an added one both logged in by SSH.

## The rescue disk

It could have been a third disk record of the VM. But it holds nothing that must last, and every rule about generations, strays and kept disks would have needed an exception.
It is a folder inside the own disk's, so it cannot outlive that, and the own disk's record and lock are never touched.

Its size is the image's, which is unknown until a host has fetched that. A fixed allowance would refuse small hosts, or fail large images. So the host makes the disk and reports its size, and boots it only once the log has granted the room.

At first every move was refused during a rescue, which let any tenant hold a drain up. A cold move now forgets the grant, and the target claims the room in the same way. At first it also [made a new rescue disk](../bugs/disks/cold-move-erased-rescue-disk.md).
A live move would have to mirror two disks, and stays refused.
