#!/usr/bin/env python3
"""G12, G7: no tenant within quota costs another a packet.

Five tenants each ask a resolver 10,000 things, and fall silent. Another tenant of the host then asks it 100 things at once, from 100 sockets.
Then 40 more tenants ask 40 things each, one at a time. All must be answered.

--control has the five ask on another port.
"""
from lib import *


@case("--hosts", "1")
def _(c):
    vms = []
    for i in range(46):
        c(f"tenant create t{i}"), vms.append(c.vm("client", 1, tenant=f"t{i}"))
    server, _sink = c.outside.udp(53), c.outside.udp(54)
    server.setsockopt(socket.SOL_SOCKET, 33, 1 << 27)

    def answer(wait):
        while select.select([server], [], [], wait)[0]:
            server.sendto(*server.recvfrom(99))
            wait = 0
    for v in vms[:5]:
        v.mute(), v.raw(*[udp(v.ip, 40000 + n, OUTSIDE, 54 if CONTROL else 53) for n in range(10000)]), answer(0.1)
    sleep(2)
    askers = [vms[5].udp() for _ in range(100)]
    for n, s in enumerate(askers):
        s.sendto(b"%d" % n, (OUTSIDE, 53))
    sleep(0.02), answer(0.1), sleep(0.1)
    got = [drain(s) for s in askers]
    right = sum(b"%d" % n in g for n, g in enumerate(got))
    check("100 questions at once get their answers", right == 100, f"{right}; {sum(map(len, got)) - right} went to the wrong socket")
    note(" ".join(c("vm drops client", "t5").split()))
    answered = []
    for v in vms[6:]:
        answered.append(0)
        for _ in range(40):
            with v.udp() as s:
                s.sendto(b"?", (OUTSIDE, 53)), answer(0.01)
                answered[-1] += len(drain(s, 0.01))
    check("each later tenant's 40 questions, one at a time, are answered", set(answered) == {40}, answered)
