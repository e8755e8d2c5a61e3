#!/usr/bin/env python3
"""O8: a sound controller that is 180 ms away follows the log and answers, but `status` always says that it cannot be reached, and fails.

--control: it is 60 ms away.
"""
import queue, socket, threading
from oplib import *


def distance(m, rtt):
    """Puts a wire that only delays between a machine and the bridge."""
    run(["sh", "-ec", f"ip link add near up master lan type veth peer name far; ip link set far up; ip link set {m.wire} nomaster"])
    ends = []
    for name in m.wire, "far":
        ends.append(e := socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)))
        e.setsockopt(263, 15, 1), e.setsockopt(263, 23, 1), e.bind((name, 3))  # PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING

    def take(a, q):
        while True:
            frame = a.recv(70000)
            q.put((time.time() + rtt / 2, frame))

    def give(b, q):
        while True:
            due, frame = q.get()
            sleep(max(0, due - time.time())), b.send(frame)

    for a, b in ends, ends[::-1]:
        q = queue.Queue()
        for f, end in (take, a), (give, b):
            threading.Thread(target=f, args=(end, q), daemon=True).start()


def test(s):
    s.deploy(controllers=3, hosts=1)
    near = s.leader()
    far = next(m for m in s.ctl if m != near)
    distance(far, 0.06 if CONTROL else 0.18)
    say(near.sh(f"ping -qc 3 -i 0.2 {far.ip}").out.splitlines()[-1])
    sleep(3)
    s.palisade(f"--endpoint {near.ip}:7443 tenant create fresh")
    s.palisade(f"--endpoint {far.ip}:7443 tenant show fresh")
    say(far.name, "has the newest change; /readyz:", s.palisade(f"--endpoint {far.ip}:7443 api GET /readyz", must=False).ok)
    r = s.palisade(f"--endpoint {near.ip}:7443 status --wait 10s", must=False)
    show(f"status --wait 10s: exit {r.code}", r.text)
    show("asked of the far one", s.palisade(f"--endpoint {far.ip}:7443 status", must=False).text.split("\n\n")[0])
    return not r.ok


main(test)
