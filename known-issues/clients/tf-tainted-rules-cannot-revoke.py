#!/usr/bin/env python3
"""TF1, TF2: after one Ctrl-C, a palisade_rules with create_before_destroy can never revoke the rule that it made.

A wrong grant is noticed, the apply is interrupted while it waits for a host, and the rule is corrected. Every later apply fails,
and the wrong rule stays in force. --control lets the first apply finish.
"""
from lib import *

BASE = '''resource "palisade_group" "db" { name = "db" }
resource "palisade_vm" "caller" { name = "caller" }
resource "palisade_vm" "db" {\n name = "db"\n groups = [palisade_group.db.id]\n}
'''
RULES = 'resource "palisade_rules" "db" {\n group = palisade_group.db.id\n rules = { "ingress tcp/22 from %s" = "" }\n lifecycle { create_before_destroy = true }\n}\n'


@case("--hosts", "3")
def _(c):
    w = c.workspace()
    w.must("apply", BASE)
    host = c.json("vm show db", w.tenant)["host_name"]
    w.must("plan -out=plan", BASE + RULES % "0.0.0.0/0")
    p = w.spawn("apply plan")
    c.signal(host, signal.SIGSTOP)  # only to make the wait long enough to interrupt
    assert until(lambda: w.rules("db"), 30)
    if not CONTROL:
        p.send_signal(signal.SIGINT), p.communicate()
    c.signal(host, signal.SIGCONT), p.wait()
    c("status --wait 30s")
    assert CONTROL or w.state()["palisade_rules.db"].get("status") == "tainted"
    for _ in range(3):
        code, out = w.tofu("apply", BASE + RULES % "192.0.2.0/24")
        note(gist(out))
    check("the corrected configuration is applied", code == 0, w.rules("db"))
    check("the wrong grant passes nothing", not w.passes("caller", "db", "tcp/22"))
