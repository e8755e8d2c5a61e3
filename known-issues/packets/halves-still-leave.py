#!/usr/bin/env python3
"""G12, docs/kernel-filter.md#limits: of a VM's fragmented datagrams "only whole ones leave for the outside".

Five threads of one VM send 60,000-byte UDP datagrams to a server from ordinary sockets, for 5 s, and stop. No part of one may be left
in the server's queue, and another tenant's 3,000-byte datagrams to another port of that server must then arrive.

--control sends from one thread.
"""
from lib import *


@case("--hosts", "1")
def _(c):
    c("tenant create other")
    vm, neighbour = c.vm("bulk", 1), c.vm("plain", 1, tenant="other")
    _sink, server = c.outside.udp(7), c.outside.udp(5000)
    server.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)
    assert neighbour.reaches(c.outside, 9, 2) and vm.reaches(c.outside, 9, 2)
    end, data = time.time() + 5, bytes(60000)

    def send():
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as s:
            while time.time() < end:
                s.sendto(data, (OUTSIDE, 7))
    for t in [vm.inside(send, wait=False) for _ in range(1 if CONTROL else 5)]:
        t.join()
    sleep(1)
    queue = c.outside.sh("grep FRAG /proc/net/sockstat").strip()
    check("no part of a datagram waits at the server", "inuse 0 " in queue, queue)
    with neighbour.udp() as s:
        for _ in range(50):
            s.sendto(bytes(3000), (OUTSIDE, 5000)), sleep(0.01)
    got = len(drain(server, 0.3))
    check("the neighbour's 50 datagrams arrive", got == 50, got)
