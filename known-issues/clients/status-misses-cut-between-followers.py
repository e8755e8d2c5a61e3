#!/usr/bin/env python3
"""O8, O6: two followers cannot reach each other, and `status` at the leader says healthy. Stopping the leader then leaves no quorum.

--control makes no cut.
"""
from lib import *


@case("--hosts", "3", terraform=False)
def _(c):
    for i in range(3):  # a group id tells each controller's own connections from the others'
        c.signal(f"controller-{i + 1}", signal.SIGTERM), c.start(f"controller-{i + 1}", 4240 + i)
        sleep(1), c("status --wait 30s")
    leader = next(i for i in range(3) if c.metrics(i)["is_leader"])
    a, b = [i for i in range(3) if i != leader]
    every = c.access["endpoints"]
    ip = [e.split(":")[0] for e in every]
    if not CONTROL:
        c.net("controller-1").sh("nft " + shlex.quote("add table ip cut; add chain ip cut out { type filter hook output priority 0; };"
                                 f"add rule ip cut out meta skgid {4240 + a} ip daddr {ip[b]} drop; add rule ip cut out meta skgid {4240 + b} ip daddr {ip[a]} drop"))
    sleep(10)
    healthy, out = c.attempt(f"--endpoint {every[leader]},{every[a]},{every[b]} status")
    note("status, with the leader first in the list:", out.splitlines()[0])
    c.signal(f"controller-{leader + 1}", signal.SIGTERM), sleep(5)
    ok, out = c.attempt("tenant create acme")
    check("a cluster that was called healthy survives losing one voter", ok or not healthy, out.splitlines()[0])
