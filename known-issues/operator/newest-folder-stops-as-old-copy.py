#!/usr/bin/env python3
"""Bug 3's remedy: the newest, sound folder is put back as the message says, and stops for good as "an old copy".

A lone controller comes up on an old copy of its folder. One host has rebooted meanwhile, and reaches it before the others do.
The controller rightly stops, and says "put the newest controller's folder back". The operator does so.
--control: no host has rebooted.
"""
from oplib import *


def test(s):
    s.deploy(controllers=1, hosts=3, agent_flags=["--filter", "kernel"])
    ctl, folder = s.ctl[0], "/var/lib/palisade/controller"
    s.vm("web", s.hosts[0])
    ctl.stop(), ctl.sh(f"cp -a {folder} {folder}.old"), ctl.start(), s.healthy()
    for n in range(5):
        s.palisade(f"-t acme rule add default ingress tcp/{80 + n} from default")
    ctl.stop()
    ctl.sh(f"mv {folder} {folder}.newest; mv {folder}.old {folder}")

    for host in s.hosts[:2]:
        host.cut_from(ctl)
    if not CONTROL:
        s.hosts[2].power_off(), s.hosts[2].power_on()
    ctl.start()
    if not CONTROL:
        s.hosts[2].start()
    sleep(3)
    for host in s.hosts[:2]:
        host.unblock()
    assert until(lambda: not ctl.running(), 15)
    show("on the old copy", ctl.tail(1))

    ctl.sh(f"rm -r {folder}; mv {folder}.newest {folder}"), ctl.start()
    if not until(lambda: not ctl.running(), 12):
        s.healthy()
        return False
    show("on the newest folder", ctl.tail(1))
    s.hosts[2].power_off(), ctl.start(), sleep(3)
    show(f"with that host powered off, running: {ctl.running()}", ctl.tail(1))
    return True


main(test)
