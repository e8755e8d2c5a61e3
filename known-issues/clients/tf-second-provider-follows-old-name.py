#!/usr/bin/env python3
"""TF1, TF4: with two configurations of the provider (an alias), a reference by `name` does not follow a replaced group or VM.

No fault. Both configurations act for one tenant. After "Apply complete!", a rule still admits the retired group, and a floating
address is attached to nothing. --control gives all resources the same configuration.
"""
from lib import *

NET = "" if CONTROL else "provider = palisade.network"
HEAD = 'provider "palisade" {}\nprovider "palisade" { alias = "network" }\n'


def groups(first, second=""):
    return HEAD + '''resource "palisade_group" "blue" { name = "%s" }
resource "palisade_group" "db" { name = "db" }
resource "palisade_vm" "old" {\n name = "old"\n groups = [palisade_group.blue.id]\n}
resource "palisade_vm" "db" {\n name = "db"\n groups = [palisade_group.db.id]\n}
resource "palisade_rules" "out" {\n group = palisade_group.blue.id\n rules = { "egress any to 0.0.0.0/0" = "" }\n}
resource "palisade_rules" "db" {\n %s\n group = palisade_group.db.id\n rules = { "ingress tcp/5432 from ${palisade_group.%s.name}" = "" }\n}
''' % (first, NET, "green" if second else "blue") + second


def address(data):
    return HEAD + 'resource "palisade_vm" "web" {\n name = "web"\n user_data = "%s"\n}\nresource "palisade_floating_address" "f" {\n %s\n vm = palisade_vm.web.name\n}' % (data, NET)


@case("--hosts", "3")
def _(c):
    c("pool add 203.0.113.0/24 --floating")
    w = c.workspace()
    w.must("apply", groups("app"))
    assert w.passes("old", "db", "tcp/5432")
    note(gist(w.must("apply", groups("retired", 'resource "palisade_group" "green" {\n name = "app"\n depends_on = [palisade_group.blue]\n}'))))
    check("the retired group no longer reaches db", not w.passes("old", "db", "tcp/5432"), w.rules("db"))

    w = c.workspace()
    w.must("apply", address("one"))
    note(gist(w.must("apply", address("two"))))
    check("the address follows the replaced VM", w.items("floating-addresses")[0].get("vm_name") == "web", w.items("floating-addresses"))
