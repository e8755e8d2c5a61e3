resource "palisade_group" "a" {
  name        = "a"
  description = "first"
}

resource "palisade_group" "b" { name = "b" }

resource "palisade_rules" "a" {
  group = palisade_group.a.id
  rules = {
    "ingress tcp/443 from default"                 = "visitors"
    "ingress tcp/22 from ${palisade_group.b.name}" = ""
  }
}

resource "palisade_rules" "b" {
  group = palisade_group.b.name
  rules = { "ingress tcp/443 from default" = "" }
}

resource "palisade_vm" "v" {
  name      = "v"
  groups    = ["default", palisade_group.a.id]
  labels    = { tier = "web" }
  ssh_keys  = ["ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA me"]
  user_data = "#cloud-config"
}

resource "palisade_floating_address" "f" {
  pool = "203.0.113.0/27"
  vm   = palisade_vm.v.id
}
