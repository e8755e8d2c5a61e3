#!/usr/bin/env python3
"""B2, G12: one tenant's bytes never reach another's VM.

Tenant acme's VM sends a datagram to each of 80,000 ports of two addresses (as a crawler or resolver does in a few minutes), subscribes to 200 UDP streams
of a server, and goes on to 45,000 more. Another tenant's VM asks that server 2,000 things. The server then sends on acme's streams.

--control leaves out the first 80,000, and so stays within the VM's allowance of resting ports.
"""
from lib import *


@case("--hosts", "1")
def _(c):
    c("tenant create other")
    vm, other, server = c.vm("busy", 1), c.vm("plain", 1, tenant="other"), c.outside.udp(5000)
    vm.mute(), other.mute(), server.settimeout(2), server.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)
    crawl = lambda source, count: vm.raw(*[udp(vm.ip, source, (OUTSIDE, ROUTER)[n % 2], 10000 + n // 2) for n in range(count)])
    if not CONTROL:
        crawl(40000, 80000)
    vm.raw(*[udp(vm.ip, 50000 + n, OUTSIDE, 5000) for n in range(200)])
    callers = [server.recvfrom(99)[1] for _ in range(200)]
    crawl(40001, 45000)
    tap = other.tap()
    other.raw(*[udp(other.ip, 40000 + n, OUTSIDE, 5000) for n in range(2000)])
    for caller in callers:
        server.sendto(b"for acme only", caller)
    got = sum(p.endswith(b"for acme only") for p in tap.take())
    check("the other tenant gets none of the 200 streams", got == 0, got)
