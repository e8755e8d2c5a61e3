package main

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

func TestARestoreReopensNothingUntilItIsReviewed(t *testing.T) {
	r := newRig(t, 1, 3)
	leaked := []string{"--config", r.path("leaked.json"), "vm", "list"}
	r.run("token", "create", "leaked", "-t", "acme", "--save", leaked[1])
	r.run("-t", "acme", "rule", "add", "default", "ingress tcp/22 from default")
	r.run("backup", r.path("backup"))
	r.run("-t", "acme", "rule", "remove", "default", "ingress tcp/22 from default")
	r.run("-t", "acme", "token", "revoke", "leaked")

	r.killAndRestore(r.path("backup"))
	r.refused("suspended", "", leaked...)
	signedIn, err := access.Load(leaked[1])
	r.ok(err)
	signedIn.SignIn = "rule"
	r.ok(signedIn.Save(r.path("signed-in.json")))
	r.refused("only the operator can revoke it", "", "--config", r.path("signed-in.json"), "logout")
	r.refused("tenants (1), hosts (3)", "", "status")
	if listed := r.run("review", "list"); !strings.Contains(listed, "leaked") || !strings.Contains(listed, "acme") || !strings.Contains(listed, "host-3") {
		t.Errorf("the review lists:\n%s", listed)
	}

	r.run("review", "resume", "hosts", "--all")
	r.ok(r.Await(r.ctx, "the hosts to rejoin", func(s *client.Status) bool { return s.Hosts[client.LeaseHeld] == 3 }))
	r.run("-t", "acme", "rule", "add", "default", "ingress tcp/80 from default") // it waits out the hold
	if r.answered("tcp/22") || r.answered("tcp/5432") || r.answered("tcp/80") {
		t.Error("a tenant that has not been reviewed passes traffic")
	}

	r.run("-t", "acme", "rule", "remove", "default", "ingress tcp/22 from default")
	r.run("-t", "acme", "token", "revoke", "leaked")
	r.refused("not among", "", "review", "resume", "token", "leaked")
	r.run("review", "resume", "tokens", "--all")
	r.run("review", "resume", "tenant", "ACME")
	r.run("status", "--wait", "30s")
	r.eventually("the reviewed rules are in force", func() bool { return r.answered("tcp/5432") && r.answered("tcp/80") })
	if r.answered("tcp/22") {
		t.Error("the revoked rule is back")
	}
	if trail := r.run("-t", "acme", "audit"); !strings.Contains(trail, "closed since a restore") || !strings.Contains(trail, "resume the tenant") {
		t.Errorf("the tenant's trail is:\n%s", trail)
	}
}

func TestRootOnAControllerNeedsNoToken(t *testing.T) {
	r := newRig(t, 3, 2)
	dir, config := r.Controllers[0].Dir, r.path("root.json")
	r.run("controller", "new-token", "--dir", dir, "--save", config)
	r.refused("exists", "", "controller", "new-token", "--dir", dir, "--save", config)
	if trail := r.run("--config", config, "audit"); !strings.Contains(trail, "for root on controller controller-1") {
		t.Errorf("the trail is:\n%s", trail)
	}

	r.Controllers[1].Kill()
	r.Controllers[2].Kill()
	r.refused("palisade controller status", "", "--config", config, "status")
	r.refused("2 unknown", "", "controller", "status", "--dir", dir)
	r.refused("it must be running", "", "controller", "status", "--dir", r.Controllers[1].Dir)
}

// Until a host has heard of a new controller, its VMs may reach that machine.
func TestAControllerJoinsOnlyOnceEveryHostKnowsOfIt(t *testing.T) {
	r := newRig(t, 1, 5)
	r.ok(r.Await(r.ctx, "five witnesses", func(s *client.Status) bool { return len(s.Witnesses) == 5 && s.Pending == 0 }))
	r.ok(r.Hosts[4].Freeze())
	r.join("second")
	host, err := r.Client.Host(r.ctx, "host-5")
	r.ok(err)
	if host.Lease != client.LeaseNone {
		t.Errorf("the join ended while the lease of a host that had not heard of it was %s", host.Lease)
	}
}

func TestOnlyAFloatingAddressThatMayHaveChangedHandsRestsAfterARestore(t *testing.T) {
	r := newRig(t, 1, 3)
	r.run("pool", "add", "203.0.113.6/31", "--floating")
	for _, made := range [][2]string{{"kept", "host-1"}, {"lost", "host-2"}, {"plain", "host-1"}} {
		r.run("-t", "acme", "vm", "create", made[0], "--host", made[1])
	}
	r.run("-t", "acme", "floating", "take", "kept")
	r.run("-t", "acme", "floating", "take", "lost")
	r.run("backup", r.path("backup"))
	r.run("-t", "acme", "vm", "delete", "plain")
	r.run("-t", "acme", "floating", "detach", "203.0.113.7")

	r.killAndRestore(r.path("backup"))
	for _, kind := range client.ReviewKinds {
		r.run("review", "resume", string(kind), "--all")
	}
	r.run("status", "--wait", "1m")
	floats := func(vm string) bool { return strings.Contains(r.run("-t", "acme", "vm", "show", vm), "203.0.113.") }
	if !floats("kept") || floats("lost") {
		t.Errorf("the addresses are:\n%s", r.run("-t", "acme", "floating", "list"))
	}
	r.run("network", "set", "--floating-rest", "0")
	r.eventually("the address has returned", func() bool { return floats("lost") })
}
