"""dns-rules.md#limits: a VM may have 16,384 addresses "in use under its rules' names". An answer lasts for its TTL plus five minutes.
This case must wait those five minutes out, so it takes about six.

Steps: a VM has only `egress tcp/443 to dns:*.s3.example`. It looks up 16,380 addresses with a TTL of 1, and makes a short connection to each,
which both ends close. It is then idle for 310 s, and `vm flows` lists nothing. It looks up one more name.
Expected: an answer, since every earlier one is over and no connection is open.
Got: SERVFAIL. The records of the closed connections last for 5 days, and keep their answers for as long.
Cause: flow.NoteOpened (internal/core/flow/answers.go), as in closed-flows-evict-answers.py.

--control makes the lookups, and no connections.
"""
from lib import *


@case()
def _(c):
    many_sites(c), c(["group", "create", "s3", "egress tcp/443 to dns:*.s3.example"])
    c("vm create app --host host-1 --group s3 --memory 4096")
    vm = VM(c, "app", "acme")
    for n in range(819):
        assert vm.ask(f"{n}.s3.example") == sorted(addresses_of(n))
        sleep(0.01), CONTROL or visit(vm, addresses_of(n))
    sleep(310)
    assert not c.json("vm flows app")["connections"]
    answers = [sleep(1.5) or vm.ask(f"{n}.s3.example") for n in range(900, 903)]
    check("an idle VM with no valid answer can look up a name", all(isinstance(a, list) for a in answers), [a if isinstance(a, str) else len(a) for a in answers])
