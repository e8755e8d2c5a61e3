#!/usr/bin/env python3
"""G12, G7: no tenant within quota costs another a packet or a connection.

Five tenants each make 4,000 to 9,000 short connections to one server, one at a time, and close them all. With none left open,
a sixth tenant of the host makes 150 short ones, one at a time, and then wants 100 at once.

--control has the five use another port of the server.
"""
from lib import *


@case("--hosts", "1")
def _(c):
    vm, others = c.vm("client", 1), []
    for i in range(5):
        c(f"tenant create t{i}"), others.append(c.vm("client", 1, tenant=f"t{i}"))
    servers = {port: c.outside.listen(port) for port in (443, 444)}

    def dial(port, wait):
        s = socket.socket()
        s.settimeout(wait)
        try:
            s.connect((OUTSIDE, port))
            return s, servers[port].accept()[0]
        except OSError:
            s.close()

    def short(port, count, wait):
        failed = 0
        for _ in range(count):
            if ends := dial(port, wait):
                ends[1].close(), ends[0].recv(1), ends[0].close()
            else:
                failed += 1
        return failed
    for i, o in enumerate(others):
        o.inside(lambda: note(f"t{i}: of its own,", short(444 if CONTROL else 443, 9000 if i < 2 else 4000, 0.02), "did not open at once"))
    result = []
    vm.inside(lambda: result.append(short(443, 150, 0.2)))
    check("150 connections, one at a time, open on their first SYN", result[0] == 0, f"{result[0]} did not")
    vm.inside(lambda: result.append([dial(443, 0.1) for _ in range(100)]))
    opened = sum(map(bool, result[1]))
    check("100 connections can be open at once", opened == 100, opened)
    note(" ".join(c("vm drops client").split()))
