# A configuration that the providers of releases 0.4.0 and 0.5.0 can apply.
terraform {
  required_providers {
    palisade = { source = "palisade.internal/palisade/palisade" }
  }
}
resource "palisade_group" "web" {
  name = "web"
  lifecycle { create_before_destroy = true }
}

resource "palisade_group" "db" {
  name = "db"
  lifecycle { create_before_destroy = true }
}

resource "palisade_rules" "web" {
  group = palisade_group.web.id
  rules = {
    "ingress tcp/443 from 0.0.0.0/0"               = "visitors"
    "egress tcp/5432 to ${palisade_group.db.name}" = ""
  }
}

resource "palisade_rules" "db" {
  group = palisade_group.db.id
  rules = { "ingress tcp/5432 from ${palisade_group.web.name}" = "queries" }
}

resource "palisade_vm" "web" {
  name   = "web-1"
  groups = [palisade_group.web.id]
}

resource "palisade_vm" "db" {
  name       = "db-1"
  groups     = [palisade_group.db.id]
  memory_mib = 2048
}

resource "palisade_floating_address" "web" {
  vm = palisade_vm.web.id
}
