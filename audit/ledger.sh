#!/bin/sh
# A real guest's user data. The audit puts in front of it: vm, peer, audit, reports, gate and untimed.
# The guest keeps a ledger on its disk, behind its image: sector N of that holds the number N.
boot=$(cat /proc/sys/kernel/random/boot_id)
first_mib=41
serial=0 cue=0 filled=0

# say PORT KIND NUMBER FLAWS prints the audit's time, how often it has filled stores, and any order, if it was heard.
say() { echo "$vm $boot $2 $3 $4 $(cat /sys/block/vda/size) $serial $cue" | timeout 2 nc "$audit" "$1" 2>/dev/null; }

obey() {
	cue=$1
	if [ "$untimed" = false ]; then say "$gate" passed "$cue" 0 >/dev/null & fi
	[ "$2" = "$filled" ] || echo x | dd of=/dev/vda bs=64k seek=$(((first_mib + 4) * 16 + $2 % 48)) conv=fsync,notrunc 2>/dev/null
	filled=$2
	case $3 in
	panic) echo c >/proc/sysrq-trigger ;;
	deafen) rm -f /etc/acpi/PWRF/* ;;
	esac
}

# The peer is a name or a floating address. One connection to it is kept for as long as it lasts.
nc -ll -p 7 -e cat &
for connection in $(seq 9999); do
	address=$(nslookup -type=a "$peer" 169.254.1.1 2>/dev/null | awk '/^Address: 10/ { print $2 }')
	while echo; do sleep 0.5; done | nc "${address:-$peer}" 7 2>/dev/null | while read -r _; do say "$reports" connected "$connection" 0 >/dev/null; done
	sleep 1
done &

while :; do
	echo 3 >/proc/sys/vm/drop_caches
	found=$(dd if=/dev/vda bs=1M skip=$first_mib count=4 2>/dev/null | strings -n 1 | awk '$0 != NR { flaws++ } END { print NR, flaws + 0 }')
	until serial=$((serial + 1)) && [ -n "$(say "$reports" read $found)" ]; do sleep 0.2; done
	n=${n:-${found% *}}
	for _ in $(seq 15); do
		echo $((n + 1)) | dd of=/dev/vda bs=512 seek=$((first_mib * 2048 + n)) conv=sync,fsync,notrunc 2>/dev/null || continue
		n=$((n + 1)) serial=$((serial + 1))
		set -- $(say "$reports" flushed $n 0)
		[ $# -gt 1 ] && obey "$@"
		sleep 0.1
	done
done
