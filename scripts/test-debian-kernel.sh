#!/bin/bash
# Runs the kernel filter's tests on Debian's own kernel, in an emulated machine. Its arguments are flags for the tests.
# It needs apt's package lists, cpio and qemu-system-x86. DEBS names a folder that already has the two packages that it would download.
set -euo pipefail
repo=$(realpath "$(dirname "$0")/..")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

if [ -z "${DEBS-}" ]; then
	kernel=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends: linux-image/ { print $2 }')
	apt-get -qq -o APT::Sandbox::User="$(id -un)" download "$kernel" busybox-static
fi
for deb in "${DEBS:-.}"/*.deb; do dpkg-deb -x "$deb" debs; done
modules=root/lib/modules/$(basename debs/boot/vmlinuz-* | cut -d- -f2-)
mkdir -p root/{bin,sbin,dev,proc,sys,run,tmp} "$modules"
cp "$(find debs -type f -name busybox -path '*bin/*')" root/bin/
ln -s /bin/busybox root/sbin/modprobe
find debs -name '*.ko*' | grep -E '/(nf_|nft_|nfnetlink|vxlan|veth|tun\.|.*udp_tunnel|sch_ingress|cls_bpf|.*crc32c|(inet|tcp|udp)_diag|bonding|tls\.|bridge|br_netfilter|stp|llc)[^/]*$' | xargs cp -t "$modules"
CGO_ENABLED=0 go -C "$repo" test -c -o "$work/root/tests/" ./internal/host/filter/kernel/...
cat >root/init <<END
#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev
# Parallel tests cannot rely on BusyBox to load modules on demand.
depmod; modprobe -a \$(ls /lib/modules/*/ | sed -n 's/[.]ko.*//p'); uname -r
ulimit -n 65536
verdict=passed
for each in /tests/*; do PALISADE_REQUIRE_KERNEL_TESTS=1 \$each ${*@Q} || verdict=failed; done
echo "The suite \$verdict."
poweroff -f
END
chmod +x root/init
(cd root && find . | cpio --quiet -o -H newc) >initrd
qemu-system-x86_64 -nodefaults -display none -serial stdio -no-reboot -smp 4 -m 3072 \
	-kernel debs/boot/vmlinuz-* -initrd initrd -append 'console=ttyS0 quiet panic=-1 mitigations=off' </dev/null | tee log
grep -q '^The suite passed' log
