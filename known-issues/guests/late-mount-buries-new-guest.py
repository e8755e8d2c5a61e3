#!/usr/bin/env python3
"""A host boots without its qemu/ mount, and still takes new guests. The manual's remedy, to mount it, kills them and buries their disks.

--control: qemu/ is mounted before the agent starts.
"""
from lib import *


def body(c):
    c.up(hosts=1)
    h = c.hosts[0]
    store, mount = f"{c.dir}/second-disk", lambda: h.sh(f"mount --bind {c.dir}/second-disk {h.dir}/qemu")
    h.stop(), sh(f"mv {h.dir}/qemu {store}; mkdir {h.dir}/qemu"), mount(), h.start()
    old = c.create("old")
    assert old.mark()[0]
    c("vm stop old")
    h.power_off(), h.power_on()
    if CONTROL:
        mount()
    h.start(), c("status --wait 30s")
    say("start old:", c.attempt("vm start old")[1].strip())
    say("status passes:", c.attempt("status")[0])
    new = c.create("new")
    mark = new.mark()
    say("new is", new.state(), "and has stored", mark)
    if not CONTROL:
        mount()  # docs/guests.md#disks: "For a missing disk, mount qemu/"
    sleep(15)
    say("old is", old.state()), say("new is", new.state())
    say("its disks that the operator can see:", h.sh(f"ls -d {h.dir}/qemu/*/{new.id}* 2>/dev/null || true").split())
    return new.show()["state"] != "running"


main(body)
