# shellcheck shell=bash
# What the test of upgrades needs: VMs, their traffic, and what the cluster has stored. It follows machines.sh.

await() {
	local giveUp=$((SECONDS + 60))
	until "$@" &>"$work/awaited"; do
		((SECONDS < giveUp)) || fail "gave up waiting for $*: $(cat "$work/awaited")"
		sleep 0.1
	done
}

declare -A address home tenant
create() {
	tenant[$2]=$1 home[$2]=$3
	palisade -t "$1" vm create "$2" --host "$3" "${@:4}"
	address[$2]=$(palisade -t "$1" vm show "$2" -o json | jq -r .address)
}

# inside runs a command in a namespace VM. It asks no controller, so it works at any moment.
declare -A first_process
inside() { nsenter --net --target "${first_process[$1]}" "${@:2}"; }
find_first_process() {
	local net
	net=$(ssh "${home[$1]}" palisade --config "$HOME/.config/palisade/config.json" -t "${tenant[$1]}" vm exec "$1" readlink /proc/self/ns/net)
	first_process[$1]=$(find /proc/[0-9]*/ns/net -lname "${net//[][]/?}" 2>/dev/null | cut -d/ -f3 | sort -n | head -n 1 || true)
}

# stream pings an address from a VM 100 times a second, until the test ends.
stream() { inside "$1" stdbuf -oL ping -nD -i 0.01 "$2" >"$work/$1-to-$2" 2>&1 & }
answers() { sed -n 's/^\[\([0-9.]*\)\].*bytes from.*icmp_seq=\([0-9]*\).*/\1 \2/p' "$work/$1"; }
answered_since() { answers "$1" | awk -v t="$2" '$1 > t { n++ } END { exit n < 10 }'; }
all_flow() { for flow in "${allowed[@]}"; do await answered_since "$flow" "$EPOCHREALTIME"; done; }
# gaps prints the length in seconds of each run of pings that got no answer.
gaps() { answers "$1" | sort -nk 2 | awk 'NR > 1 && $2 > seq + 1 { printf "%.2f\n", $1 - at } { at = $1; seq = $2 }'; }
# lost_beside_longest_gap counts the pings of all the other runs.
lost_beside_longest_gap() { answers "$1" | sort -nk 2 | awk 'NR > 1 && $2 > seq { n = $2 - seq - 1; all += n; if (n > most) most = n } { seq = $2 } END { print all - most }'; }
# pinged counts what has reached a VM or a machine, whether or not an answer could have gone back.
pinged() { "$@" nstat -asz IcmpInEchos | awk 'NR == 2 { print $2 }'; }
# is_pinged is true if one ping from the second VM reaches the first, and is counted there. There is no second try.
# It waits for the answer for as many seconds as a third argument says.
is_pinged() {
	local before
	before=$(pinged inside "$1")
	inside "$2" ping -nq -c 1 -W "${3:-10}" "${address[$1]}" >/dev/null && [ "$(pinged inside "$1")" -gt "$before" ]
}

guest=guest
times_said() { acme vm console-log $guest | grep -cF "$1"; }
guest_says() { [ "$(times_said "$1")" -gt "${2:-0}" ]; }
echoes() { inside web timeout 5 bash -c "exec 3<>/dev/tcp/${address[guest]}/5000; echo hello >&3; head -n 1 <&3"; }
# one_version notes the controllers' digests. It fails if a command was logged between two of its calls.
one_version() {
	for n in 1 2 3; do palisade --endpoint 192.0.2.$n:7443 api GET /v1/digest | jq -c .; done >"$work/digests"
	[ "$(jq .version "$work/digests" | uniq -c | awk '{ print $1 }')" = 3 ]
}
states_agree() {
	await one_version
	expect "distinct states of the controllers" "$(uniq "$work/digests" | wc -l)" 1
}

# stored prints each field of all that the API lists, but for those that say how a host is at this instant.
# Of the audit trail's summaries it keeps the verb, since they now say more. Of a VM's etag it keeps the version.
# An entry's details may gain others before them. A QEMU host's memory in use now counts QEMU's own.
stored() {
	local list
	for list in {tenant,pool,image,token,host,controller}\ list audit "-t "{acme,rival}" "{{vm,group,token}\ list,audit,tenant\ show}; do
		palisade $list -o json | jq -rs --arg list "$list" 'paths(scalars) as $p | "\($list): \($p | join(".")) = \(getpath($p))"'
	done | sed -E '/^(host|controller) list: .*\.(lease|acked|lag_ms|heard_ago_ms|witness|leader) =/d; /vm list: .*\.state =/d
		s/^(host list: .*\.store_mib = )[1-9][0-9]*$/\1some/
		s/(summary = \S+).*/\1/; /vm list: /s/etag = "vm-/etag = "/
		s/\.details\.[0-9]+\./.details./; /^host list: 0\.([26]\.used_memory_mib|7\.release) =/d' | sort
}

# add_image serves the test guest, and writes user data that has it keep a note on its disk and echo on two ports.
add_image() {
	perl -MIO::Socket::INET -e '$server = IO::Socket::INET->new(LocalPort => 80, Listen => 1); undef $/; $image = <STDIN>; $/ = "\r\n\r\n";
		while ($c = $server->accept) { <$c>; print $c "HTTP/1.0 200 OK$/$image"; close $c }' <"$repo/bin/guest.qcow2" &
	palisade image add tiny http://192.0.2.100/tiny.qcow2 "$(sha256sum <"$repo/bin/guest.qcow2" | cut -d' ' -f1)"
	cat >user-data <<'END'
echo "the disk says: $(cat /disk/note)"; echo kept >/disk/note
nc -ll -p 5000 -e cat &
nc -ll -p 5001 -e cat &
while sleep 2; do udhcpc -fnq -t 1 -T 1 -s /bin/true >/dev/null 2>&1 && echo "DHCP answers"; done &
END
}
