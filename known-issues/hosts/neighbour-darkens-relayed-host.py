#!/usr/bin/env python3
"""G12, G16: a host that reaches only the witnesses stays current, and no tenant within its quota costs another a packet.

A host is cut from the controllers alone. Tenant big then adds 2,000 rules in one change (a tenth of its quota).
Tenant quiet changes nothing, and its traffic must go on. --control adds the same rules 200 at a time.
"""
from lib import *

@script(controllers=3, hosts=6)
def main(c):
    token = c.tenant("big")
    c.tenant("quiet"), c("-t quiet rule add default ingress udp from default")
    seated = c.witnesses()
    host = next(h for h in c.hosts if h not in seated)
    groups = [f"g{g}" for g in range(10)]
    [c(f"-t big group create {g}") for g in groups]
    c.vm("big", "vm", host, " ".join("--group " + g for g in groups))
    stream = Stream(c.vm("quiet", "a", host), c.vm("quiet", "peer", seated[0]), 5000)
    c.cut(host, c.ctls)
    began = now()
    say("cut from the controllers; quiet's (delivered, sent) in 8 s:", before := stream.count(began, began + 8))
    assert before[0] == before[1]
    rules = lambda g: [{"direction": "egress", "protocol": "tcp", "ports": str(1000 + r), "cidr": f"192.0.2.{g}/32"} for r in range(200)]
    edits = [{"update_group": {"group": name, "rules": rules(g)}} for g, name in enumerate(groups)]
    began = now()
    for part in [[e] for e in edits] if CONTROL else [edits]:
        status, out = c.api("POST", "/v1/tenants/big/changes", {"edits": part}, token=token)
        assert status == 200, out
    say(f"big's rules were enforced after {now() - began:.1f} s")
    got, sent = stream.count(now() + 10, now() + 30)
    say(f"from 10 to 30 s later quiet's datagrams: {got} of {sent} delivered; the lease is", c.api("GET", f"/v1/hosts/{host.name}")[1]["lease"])
    return got < sent
