#!/usr/bin/env python3
"""Two followers cannot reach each other, and both reach the leader. All hosts are healthy and hold their leases.

One follower must not list the other's hosts as silent. --control makes no cut.
"""
from lib import *


@case("--hosts", "9", "--filter", "kernel", terraform=False)
def _(c):
    for i in range(3):  # a group id tells each controller's own connections from the others'
        c.signal(f"controller-{i + 1}", signal.SIGTERM), c.start(f"controller-{i + 1}", 4240 + i)
        sleep(1), c("status --wait 30s")
    for n in range(1, 10):  # spread the hosts again
        c.signal(f"host-{n}", signal.SIGTERM), c.start(f"host-{n}")
        c("status --wait 30s")
    c("tenant create acme")
    for n in range(1, 10):
        c(f"vm create v{n} --host host-{n}", "acme")
    c("rule add default ingress tcp/22 from default", "acme")
    sleep(2), c("status --wait 30s")
    leader = next(i for i in range(3) if c.metrics(i)["is_leader"])
    a, b = [i for i in range(3) if i != leader]
    ip = [e.split("//")[-1].split(":")[0] for e in c.access["endpoints"]]
    if not CONTROL:
        c.net("controller-1").sh("nft " + shlex.quote("add table ip cut; add chain ip cut out { type filter hook output priority 0; };"
                        f"add rule ip cut out meta skgid {4240 + a} ip daddr {ip[b]} drop; add rule ip cut out meta skgid {4240 + b} ip daddr {ip[a]} drop"))
    sleep(12)
    leases = lambda at: {h["name"]: h["lease"] for h in c.get("/v1/hosts", at)["items"]}
    assert set(leases(leader).values()) == {"held"}, leases(leader)
    note("the leader: all hosts hold their leases; status:", c.get("/v1/status", leader)["problems"])
    victim = None
    for f in a, b:
        wrong = {h: l for h, l in leases(f).items() if l != "held"}
        check(f"controller-{f + 1} lists every lease as held", not wrong, wrong)
        note("its status:", c.get("/v1/status", f)["problems"])
        victim = victim or wrong and (f, sorted(wrong)[-1])
    f, host = victim or (a, "host-9")
    vm, peer = "v" + host[5:], "v1" if host != "host-1" else "v2"
    assert c.attempt(f"--endpoint {c.access['endpoints'][leader]} vm probe {peer} {vm} tcp/22 --exit-code", "acme")[0]
    status, _, body = c.http("POST", f"/v1/hosts/{host}/declare-off", at=leader)
    assert status == 409, body
    status, _, body = c.http("POST", f"/v1/hosts/{host}/declare-off", at=f)
    assert status in (409, 503), body
