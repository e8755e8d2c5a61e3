#!/usr/bin/env python3
"""B2, G12, R6, docs/operations.md#upgrade-from-030.

Tenant acme's VM has 3,000 idle connections to a server, from ports 20000 up (as with ip_local_port_range = 1024 65535). Another tenant's VM opens
connections to the same server while the agent is upgraded.
Later the server sends on each of acme's. All must reach acme, and none the other tenant.

--control has the other tenant begin after the upgrade. Needs PALISADE_OLD.
"""
from upgradelib import *
import resource
resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))


@case("--hosts", "1")
def _(c):
    c("tenant create other")
    vm, other = c.vm("client", 1), c.vm("client", 1, tenant="other")
    server, old, new = c.outside.listen(443), [], []
    upgrade_controller(c)

    def dial(port):
        s = socket.socket()
        s.bind(("", port)), s.settimeout(0.05 if not port else 3)
        try:
            s.connect((OUTSIDE, 443))
            return s, server.accept()[0]
        except OSError:
            s.close()
    vm.inside(lambda: old.extend(dial(20000 + n) for n in range(3000)))

    def work():
        end = time.time() + 3
        while time.time() < end:
            new.append(dial(0)), sleep(0.001)
    if CONTROL:
        c.restart_agent(1), sleep(4)
    t = other.inside(work, wait=False)
    if not CONTROL:
        sleep(0.2), c.restart_agent(1)
    t.join(), sleep(3)
    tap = other.tap()
    for _, far in old:
        with contextlib.suppress(OSError):
            far.send(b"for acme only")
    crossed, got = {p[22:24] for p in tap.take(1) if p.endswith(b"for acme only")}, 0
    for near, _ in old:
        near.setblocking(False)
        with contextlib.suppress(OSError):
            got += near.recv(99) == b"for acme only"
    note(f"the other tenant called {len(new)} times")
    check("the other tenant gets the data of none of acme's connections", not crossed, len(crossed))
    check("acme's 3,000 connections survive", got == 3000, got)
