#!/usr/bin/env python3
"""O13, G10 (bug 5 again): revoked witnesses vouch for each other for ever, if their names are enrolled again before they are told.

Three of five witnesses lose the controllers for a moment. Meanwhile the operator revokes them, and enrols spare machines under their names.
--control: the spares are enrolled two seconds after the link is back.
"""
from concurrent.futures import ThreadPoolExecutor

from oplib import *


def test(s):
    s.deploy(controllers=1, hosts=7, agent_flags=["--filter", "kernel"])
    sleep(2)
    seats = [s.all[name] for name in s.status()["witnesses"]]
    s.palisade("-t acme rule add default ingress icmp from default")
    a, b = s.vm("a", seats[2]), s.vm("b", seats[2])
    assert a.pings(b) == 5
    distrusted, spares = seats[:3], [s.machine(f"host-{11 + n}") for n in range(3)]
    token = s.palisade("join-token").out

    def replace():
        for old, spare in zip(distrusted, spares):
            spare.palisade(f"agent join --name {old.name} --address {spare.ip} --rack rack-{old.name} --cpus 256 --memory-mib 262144", input=token)
            spare.flags = old.flags
            spare.start()

    cut = time.time()
    for m in distrusted:
        m.cut_from(*s.ctl)
    list(ThreadPoolExecutor(3).map(lambda m: s.palisade(f"host revoke {m.name}", must=False), distrusted))
    sleep(0.3) if CONTROL else replace()
    for m in distrusted:
        m.unblock()
    say(f"the link is back after {time.time() - cut:.1f} s")
    if CONTROL:
        sleep(2), replace()

    r = s.palisade("-t acme rule remove default ingress icmp from default --timeout 45s", must=False)
    show(f"the revocation: exit {r.code}", r.out.strip() if r.ok else r.err.splitlines()[-1])
    answered = a.pings(b)
    say("pings answered between the VMs of a revoked machine, of 5:", answered)
    if not r.ok:
        show("status", "\n".join(s.status()["problems"]))
        show("declare-off", s.palisade(f"host declare-off {distrusted[0].name}", must=False).text)
    return answered > 0


main(test)
