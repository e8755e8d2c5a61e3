#!/bin/sh
# Called by udhcpc, with the lease in the environment.
[ "$1" = bound ] || exit 0
ip link set "$interface" mtu "$mtu"
ip addr add "$ip/$mask" dev "$interface"
set -- $staticroutes
while [ $# -gt 0 ]; do
	case $2 in
	0.0.0.0) ip route add "$1" dev "$interface" ;;
	*) ip route add "$1" via "$2" dev "$interface" ;;
	esac
	shift 2
done
echo "guest: address $ip/$mask mtu $mtu dns [$dns]" >/dev/console
