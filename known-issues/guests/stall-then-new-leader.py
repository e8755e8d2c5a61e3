"""Both followers' disks stall for 25 s across a TTL's end, under writes, and the leader is restarted as the stall ends.
The VM must only be stopped, and is deleted. It needs strace. --control does not restart the leader.
"""
from fatelib import *


def body(c):
    c.up(controllers=3, hosts=1)
    c.create_stopped("db"), c.create_stopped("other")
    c("vm update db --ttl 15s")
    ends, first = now() + 15, leader(c)
    stall = ["strace", "-fqq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=25s", "-p"]
    tracers = [subprocess.Popen([*stall, str(m.proc.pid)]) for m in c.controllers if m is not first]
    sleep(3)
    probe = Probe(c)
    sleep(ends + 10 - now())
    if not CONTROL:
        first.stop(signal.SIGKILL), first.start()
    for tracer in tracers:
        tracer.terminate()
    for tracer in tracers:
        tracer.wait()
    sleep(8)
    say("db is", fate(c, "db"), "and the longest time with no write was", probe.gap())
    return fate(c, "db") == "DELETED"


main(body)
