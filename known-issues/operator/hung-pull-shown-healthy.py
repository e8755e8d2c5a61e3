#!/usr/bin/env python3
"""O8, R12 (bug 64): the path to a host comes to drop full-sized TCP packets from the controllers (an MTU black hole). Its pull of VMs hangs.
It starts and stops no VM, new ones are still placed on it, and `status` says healthy.

--control: nothing is dropped.
"""
from oplib import *


def test(s):
    s.deploy(controllers=3, hosts=3)
    host = s.hosts[2]
    for m in s.hosts:
        s.palisade(f"-t acme vm create on-{m.name} --count {20 if m == host else 25} --host {m.name}")
    if not CONTROL:
        host.block("tcp sport 7444 meta length > 1400")
    sleep(1)
    create = s.palisade(f"-t acme vm create new --timeout {os.environ.get('WAIT', '30s')}", must=False, timeout=300)
    show(f"vm create: exit {create.code}", create.text.splitlines()[-1])
    show("VM", "\n".join(l for l in s.palisade("-t acme vm list").text.splitlines() if l.startswith(("new", "NAME"))))
    status = s.palisade("status", must=False)
    show(f"status: exit {status.code}", status.text.split("\n\n")[0])
    show("the host's log", host.tail(2))
    return not create.ok and status.ok


main(test)
