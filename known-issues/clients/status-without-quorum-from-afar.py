#!/usr/bin/env python3
"""O8: with two of three controllers hung, an operator who is 200 ms away gets no status, though the third answers. --control is 40 ms away."""
from lib import *


@case("--hosts", "3", terraform=False)
def _(c):
    endpoints = ",".join(far(e, 0.02 if CONTROL else 0.1) for e in c.access["endpoints"])
    assert c.attempt(f"--endpoint {endpoints} status --wait 20s")[0]
    c.signal("controller-2", signal.SIGSTOP), c.signal("controller-3", signal.SIGSTOP), sleep(3)
    for _ in range(2):
        out = c.attempt(f"--endpoint {endpoints} status")[1]
        check("status says that there is no quorum", "has no quorum" in out, out.splitlines()[0])
