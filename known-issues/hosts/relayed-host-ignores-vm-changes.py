#!/usr/bin/env python3
"""G16, A2: a host that reaches only the witnesses stays current.

A host that is no witness is cut from the controllers alone. One of its VMs is stopped and another deleted.
--control cuts nothing.
"""
from lib import *

@script(controllers=3, hosts=6)
def main(c):
    c.tenant("acme"), c("-t acme rule add default ingress udp from default")
    seated = c.witnesses()
    host = next(h for h in c.hosts if h not in seated)
    a, b, peer = c.vm("acme", "a", host), c.vm("acme", "b", host), c.vm("acme", "peer", seated[0])
    stream = Stream(a, peer, 5000)
    if not CONTROL:
        c.cut(host, c.ctls)
    sleep(3)
    status, out = c.api("DELETE", "/v1/tenants/acme/vms/b")
    say("delete b:", status, out.get("stage"))
    status, out = c.api("POST", "/v1/tenants/acme/vms/a/stop?timeout=20s")
    say("stop a:", status, out.get("message", out.get("stage")))
    got, _ = stream.count(now(), now() + 1)
    shown = c.api("GET", f"/v1/hosts/{host.name}")[1]
    say(f"the host's lease is {shown['lease']}, its lag {shown.get('lag_ms')} ms; a is {a.show()['state']}, and delivered {got} datagrams in a further second; b runs: {bool(b.pid())}")
    return got > 0 or bool(b.pid())
