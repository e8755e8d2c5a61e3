#!/bin/sh
# The guest's user data. Each round writes random bytes to the disk and to memory, and the next reads them back.
disk=$(awk '$1 ~ "^/dev/(vda|root)" && $4 ~ /^rw/ { print $2; exit }' /proc/mounts)/palisade-check
memory=/dev/palisade-check
say() { echo "palisade-check: $*." >/dev/ttyS0; }
fail() { say "failed: $*"; exit 1; }
rounds() {
	round=0
	while :; do
		written=$(head -c 262144 /dev/urandom | tee "$memory" "$disk" | sha256sum)
		sync
		sleep 1
		echo 3 >/proc/sys/vm/drop_caches
		[ "$(sha256sum <"$disk")" = "$written" ] || fail "its disk did not return what was written"
		[ "$(sha256sum <"$memory")" = "$written" ] || fail "its memory did not return what was written"
		round=$((round + 1))
		say "round $round"
	done
}
[ "$disk" != /palisade-check ] || fail "it has no writable file system on its disk"
rounds </dev/null >/dev/null 2>&1 &
