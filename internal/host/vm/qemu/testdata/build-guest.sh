#!/bin/bash
# Builds a tiny bootable guest from Debian's kernel and busybox: build-guest.sh OUT.qcow2
# It needs apt's package lists, and cpio, dosfstools, mtools, syslinux and qemu-utils.
set -euo pipefail
out=$(realpath -m "$1")
here=$(dirname "$(realpath "$0")")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

kernel=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends: linux-image/ { print $2 }')
apt-get -qq -o APT::Sandbox::User="$(id -un)" download "$kernel" busybox-static
for deb in *.deb; do dpkg-deb -x "$deb" debs; done

version=${kernel#linux-image-}
mkdir -p root/{bin,dev,proc,sys,disk,seed,etc/acpi/PWRF} "root/lib/modules/$version"
cp "$(find debs -type f -name busybox -path '*bin/*')" root/bin/
for module in virtio virtio_ring virtio_pci virtio_pci_modern_dev virtio_pci_legacy_dev virtio_blk virtio_net \
	net_failover failover isofs cdrom fat vfat nls_cp437 nls_ascii evdev button pvpanic pvpanic-pci; do
	find debs -name "$module.ko*" -exec cp {} "root/lib/modules/$version/" \;
done
install "$here/guest-init.sh" root/init
install "$here/guest-dhcp.sh" root/etc/dhcp
printf '#!/bin/sh\necho "guest: shutting down" >/dev/console; umount /disk; poweroff -f\n' | install /dev/stdin root/etc/acpi/PWRF/00000080
(cd root && find . | cpio --quiet -o -H newc) >initrd

echo "default vmlinuz initrd=initrd console=ttyS0 quiet no_timer_check" >syslinux.cfg
mkfs.vfat -C disk 40960 >/dev/null
syslinux --install disk
mcopy -i disk debs/boot/vmlinuz-* ::vmlinuz
mcopy -i disk initrd syslinux.cfg ::
mkdir -p "$(dirname "$out")"
qemu-img convert -f raw -O qcow2 disk "$out"
