#!/bin/busybox sh
# The test guest's init. It counts its boots on its disk, configures its network
# by DHCP, and runs its NoCloud user data as a shell script.
/bin/busybox --install -s /bin
mount -t proc proc /proc
mount -t sysfs sys /sys
mount -t devtmpfs dev /dev
depmod
modprobe -a virtio_pci virtio_blk virtio_net isofs vfat nls_cp437 nls_ascii evdev button pvpanic-pci

echo guest: disks "$(echo /dev/vd?)."
mount -t vfat -o sync /dev/vda /disk
echo >>/disk/boots
mount -t iso9660 -o ro "$(findfs LABEL=cidata)" /seed
ip link set eth0 up
udhcpc -q -t 20 -T 1 -O mtu -O staticroutes -s /etc/dhcp >/dev/null 2>&1
acpid -l /dev/null -p /acpid.pid

echo "guest: meta-data $(cat /seed/meta-data)"
echo "guest: boot $(wc -l </disk/boots) is up"
sh /seed/user-data
while :; do sleep 3600; done
