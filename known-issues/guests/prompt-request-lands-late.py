"""A DELETE of a VM times out at a paused follower. The owner thinks again, imports a disk, and the follower wakes. --control: it wakes after 7 s."""
import http.client, ssl
from fatelib import *


def body(c):
    c.up(controllers=3, hosts=1)
    c.create_stopped("db")
    l = leader(c); f = next(m for m in c.controllers if m is not l)
    sh(f"cd {c.dir}; qemu-img create -q -f qcow2 new.qcow2 16M; qemu-io -c 'write -q -P 7 0 64k' new.qcow2")
    cfg = open(c.env["PALISADE_CONFIG"]).read()
    token = re.search(r'"token":\s*"([^"]+)"', cfg)[1]
    port = int((re.search(r'192\.0\.2\.1:(\d+)', cfg) or [0, 443])[1])
    h = http.client.HTTPSConnection(f.ip, port, context=ssl._create_unverified_context(), timeout=1)
    auth = {"Authorization": "Bearer " + token}
    sleep(1.1); c("vm update db --label a=b"); sleep(.1)
    h.request("GET", "/v1/tenants/acme/vms/db", headers=auth); r = h.getresponse(); r.read(); date = r.getheader("Palisade-Version"); t0 = now()
    f.proc.send_signal(signal.SIGSTOP)
    h.request("DELETE", "/v1/tenants/acme/vms/db", headers={**auth, "Idempotency-Key": str(uuid.uuid4()), "Palisade-Version": date})
    try: h.getresponse()
    except TimeoutError: say("the deletion timed out")
    h.close()
    c.env["PALISADE_ENDPOINT"] = l.ip
    say("import:", c.attempt(f"disk import db {c.dir}/new.qcow2"), fate(c, "db"), now() - t0)
    if CONTROL: sleep(7)
    f.proc.send_signal(signal.SIGCONT); say("woken at", now() - t0); sleep(3)
    say(fate(c, "db"))
    return fate(c, "db") == "DELETED"


main(body)
