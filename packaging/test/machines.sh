# shellcheck shell=bash
# The start of each test of the package. It runs the test again in namespaces of its own, where the install, the
# network and every process vanish at the end. Each machine is a further set of namespaces. Needs root.
set -euo pipefail
repo=$(cd "$(dirname "$0")/../.." && pwd)

if [ $$ != 1 ]; then
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	GOBIN=$work/gobin go -C "$repo" install ./cmd/palisade
	[[ ${OLD:-0} < 0.4 ]] || ln -s "$(command -v tofu)" "$work/tofu"
	chmod -R a+rX "$work"
	timeout 10m unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$work" </dev/null
	exit
fi

work=$1
package=$(echo "$repo"/dist/palisade_*_"$(dpkg --print-architecture)".deb)
export MACHINES=$work/machines HOME=$work/operator PATH=$repo/packaging/test/bin:/usr/sbin:/usr/bin
unset PALISADE_CONFIG PALISADE_TOKEN PALISADE_TENANT PALISADE_ENDPOINT XDG_CONFIG_HOME
mkdir "$HOME" "$work/overlay" && cd "$HOME"
trap '[ $? = 0 ] || tail -n 15 "$MACHINES"/*/home/*.log' EXIT

mount -t tmpfs tmpfs /run # so that the package's scripts do not find this machine's own systemd
mount -t tmpfs tmpfs "$work/overlay"
for dir in usr var; do
	mkdir "$work/overlay/$dir"{,.work}
	mount -t overlay overlay -o "lowerdir=/$dir,upperdir=$work/overlay/$dir,workdir=$work/overlay/$dir.work" /$dir
done
ip link set lo up
ip link add lan up type bridge
ip address add 192.0.2.100/24 dev lan

fail() { echo "FAILED: $*" >&2 && exit 1; }
expect() { [ "$2" = "$3" ] || fail "$1: got \"$2\", want \"$3\""; }
acme() { palisade --config acme.json "$@"; }

make_machine() {
	local name=$1 address=$2 pid
	mkdir -p "$MACHINES/$name"/{home,lib} /var/lib/palisade
	unshare --net --mount --uts sleep infinity &
	pid=$! && echo $pid >"$MACHINES/$name/pid"
	disown
	until [ "$(cat /proc/$pid/comm)" = sleep ]; do sleep 0.01; done
	ip link add "$name" up master lan type veth peer name eth0 netns $pid
	ssh "$name" "set -e; hostname $name; mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /etc/default; mount --bind $MACHINES/$name/lib /var/lib/palisade
		ip link set lo up; ip link set eth0 up; ip address add $address/24 dev eth0"
}

# commands prints the shell blocks of a page. Each line starts with its heading and the number of its block there, each before a tab.
commands() { awk '/^## /{h=substr($0,4); n=0} /^```$/{on=0} on{print h "\t" n "\t" $0} /^```sh$/{on=1; n++}' "$repo"/docs/*/"$1.md"; }

# follow runs the commands under a heading: those of one block, or of all.
follow() {
	local script
	script=$(commands "$1" | sed -n "s/^$2\t${3:-[0-9]*}\t//p")
	[ -n "$script" ] || fail "$1.md has no commands under \"$2\""
	printf '\n=== %s\n' "${*:2}"
	echo "$2" >>"$work/followed"
	bash -euo pipefail -c "$script"
}
