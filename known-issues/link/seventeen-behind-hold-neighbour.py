"""TIME: once 17 tenants are behind on a host, a neighbour's small revocation waits for their large changes.

Promise (link.md#a-host-that-is-behind): "It tells the leader how far it has got with its other tenants, whose changes are confirmed meanwhile."
Steps: 36 tenants and a neighbour have a VM each on one host, whose link carries 10 Mbit/s. The 36 each put an address list of 20,000 entries at once, as when all follow one feed.
Meanwhile the neighbour adds blocks, one after another.
Expected: each block is confirmed in a few round trips. Got: one waits until at most 16 tenants are behind.
Cause: Core.ahead (internal/host/agent/core/aside.go) acknowledges nothing beyond the slowest tenant once more than mostExcepted = 16 are behind or loading.

--control has 15 tenants put lists of 48,000 entries, which is as many bytes.
"""
from lib import *

TENANTS, ENTRIES = (15, 48000) if CONTROL else (36, 20000)


@script(controllers=1, hosts=3)
def main(c):
    host, names = c.hosts[0], [f"t{n}" for n in range(TENANTS)]
    tokens = {name: c.tenant(name) for name in names + ["other"]}
    for name in tokens:
        c.vm(name, "web", host)

    def change(name, edit):
        """Returns the time from commit to confirmation."""
        while True:
            status, answer = c.api("POST", f"/v1/tenants/{name}/changes?wait=committed", {"edits": [edit]}, token=tokens[name])
            if status != 429:
                break
            sleep(0.1)
        assert status == 200, answer
        began = now()
        answer = c.api("GET", f"/v1/tenants/{name}/changes/{answer['version']}?timeout=30s", token=tokens[name])[1]
        assert answer.get("stage") == "enforced", answer
        return now() - began

    for name in names:
        c.wait(name, c.change(name, {"put_address_list": {"name": "feed", "entries": []}},
                              {"add_rule": {"group": "default", "rule": {"direction": "ingress", "protocol": "tcp", "peer_list": "feed"}}}))
    host.link("10mbit")
    entries, waits = feed(ENTRIES), []
    swaps = [thread(change, name, {"put_address_list": {"name": "feed", "entries": entries}}) for name in names]
    while any(t.is_alive() for t in swaps):
        waits.append(change("other", {"add_blocks": {"blocks": [{"cidr": f"203.0.113.{len(waits) % 256}"}]}})), sleep(0.05)
    say(f"the neighbour made {len(waits)} revocations; from commit to confirmation the slowest took {max(waits):.2f} s; sheds: {host.log().count('cannot keep up')}")
    return max(waits) > 0.6
