package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// reconnect makes the rig's client follow the operator's file.
func (r *rig) reconnect() {
	operator, err := access.Load(local.AccessPath(r.dir))
	r.ok(err)
	r.Client.Close()
	r.Client, err = operator.Client()
	r.ok(err)
	r.acme = r.Client.Tenant("acme")
}

func (r *rig) join(name string, flags ...string) *local.Process {
	r.Helper()
	args := []string{"controller", "join", "--dir", r.path(name), "--name", name, "--address", local.LoopbackBlock().Next().String()}
	r.feed(r.run("join-token", "--controller"), append(args, flags...)...)
	return r.start(local.NewController(self, r.path(name)))
}

// awaitMembers waits for these controllers, in the order of their names, with ? after one that does not vote.
func (r *rig) awaitMembers(want string) {
	r.Helper()
	r.eventually("the controllers are "+want, func() bool {
		controllers, _ := client.All(r.Client.Controllers(r.ctx))
		var names []string
		for _, c := range controllers {
			names = append(names, c.Name+map[bool]string{false: "?"}[c.Voter])
		}
		slices.Sort(names)
		return strings.Join(names, " ") == want
	})
	r.run("status", "--wait", "1m")
	r.run("controller", "list", "--save")
	r.reconnect()
}

func TestAHostThatWasOffWhileTheControllersWereReplacedComesBack(t *testing.T) {
	r := newRig(t, 1, 3)
	r.Hosts[1].Kill()
	r.join("a")
	r.ok(r.Await(r.ctx, "two voters", func(s *client.Status) bool {
		return len(s.Controllers) == 2 && s.Controllers[0].Voter && s.Controllers[1].Voter
	}))
	r.run("controller", "list", "--save")
	r.reconnect()
	r.run("controller", "remove", "controller-1")
	r.eventually("the removed controller stops", func() bool { return r.Controllers[0].PID() == 0 })
	leased := func() bool {
		h, err := r.Client.Host(r.ctx, "host-2")
		r.ok(err)
		return h.Lease == client.LeaseHeld
	}
	r.eventually("the host has no lease", func() bool { return !leased() })
	r.ok(r.Hosts[1].Start())
	r.eventually("the host comes back", leased)
}

func TestEveryControllerCanBeReplaced(t *testing.T) {
	r := newRig(t, 1, 2)
	r.refused("last voter", "", "controller", "remove", "controller-1")
	r.refused("no controller", "", "controller", "remove", "nobody")
	r.join("a")
	r.join("b")
	r.join("c", "--non-voting")
	r.awaitMembers("a b c? controller-1")

	first := r.Controllers[0]
	r.run("controller", "remove", "Controller-1")
	r.eventually("the removed controller stops", func() bool { return first.PID() == 0 })
	if err := first.Err(); err == nil || !strings.Contains(err.Error(), consensus.ErrRemoved.Error()) {
		t.Errorf("it ended with %v", err)
	}
	r.join("d")
	r.awaitMembers("a b c? d")

	// The hosts were enrolled with the address of controller-1 alone.
	r.ok(r.Hosts[1].Stop())
	r.ok(r.Hosts[1].Start())
	r.run("-t", "acme", "rule", "add", "default", "ingress tcp/22 from default")
	r.eventually("the hosts enforce what the new controllers say", func() bool { return r.answered("tcp/22") })
}

func TestAVoterGoneForGood(t *testing.T) {
	r := newRig(t, 3, 2)
	controllers, err := client.All(r.Client.Controllers(r.ctx))
	r.ok(err)
	ids := map[string]string{}
	for _, c := range controllers {
		ids[c.Name] = string(c.ID)
	}
	survivors := r.Controllers[:2]
	declare := func(on *local.Controller, id string) []string {
		return []string{"controller", "declare-gone", id, "--dir", on.Dir}
	}
	r.refused("in use", "", declare(survivors[0], ids["controller-3"])...)
	for _, c := range r.Controllers {
		c.Kill()
	}
	for _, c := range survivors {
		r.revive(c)
	}
	r.refused("quorum", "", "status", "--wait", "4s")

	for _, c := range survivors {
		r.ok(c.Stop())
		r.refused("not the id of another voter", "", declare(c, ids[c.Name])...)
		r.refused("not the id of another voter", "", declare(c, "c-0123456789abcdef")...)
		r.run(declare(c, strings.ToUpper(ids["controller-3"]))...)
	}
	r.refused("no majority", "", declare(survivors[0], ids["controller-2"])...)
	for _, c := range survivors {
		r.revive(c)
	}
	r.awaitMembers("controller-1 controller-2")
	if !r.answered("tcp/5432") {
		t.Error("the rule from before the power cut is gone")
	}

	r.ok(os.RemoveAll(r.Controllers[2].Dir))
	r.eventually("the name is free again", func() bool {
		out, _ := r.try("", "audit")
		return strings.Contains(out, "remove controller controller-3")
	})
	r.join("controller-3")
	r.awaitMembers("controller-1 controller-2 controller-3")
}

func TestRollingRestartOfControllersDropsNothing(t *testing.T) {
	r := newRig(t, 3, 5)
	var (
		load           errgroup.Group
		done           = make(chan struct{})
		sent, answered int
		made           int
	)
	repeat := func(step func() error) {
		load.Go(func() error {
			for {
				select {
				case <-done:
					return nil
				default:
				}
				if err := step(); err != nil {
					return err
				}
			}
		})
	}
	repeat(func() error {
		// The result of a probe is lost if the controller that carries it stops. Its packets are then not counted.
		probe, err := r.acme.Probe(r.ctx, client.ProbeRequest{From: "web", To: "db", Traffic: "tcp/5432", Count: 20, IntervalMS: 2})
		if err == nil {
			sent, answered = sent+probe.Sent, answered+probe.Answered
		}
		return nil
	})
	repeat(func() error {
		made++
		time.Sleep(10 * time.Millisecond)
		_, err := r.acme.CreateGroup(r.ctx, client.GroupSpec{Name: fmt.Sprint("g", made), Rules: []client.Rule{
			{Direction: client.Ingress, Protocol: client.UDP, CIDR: "192.0.2.0/24"},
		}})
		return err
	})
	for _, c := range r.Controllers {
		r.ok(c.Stop())
		r.refused(c.Name, "", "status")
		r.revive(c)
		r.run("status", "--wait", "1m")
	}
	close(done)
	r.ok(load.Wait())

	groups, err := client.All(r.acme.Groups(r.ctx))
	if err != nil || len(groups) != made+1 || sent == 0 || answered != sent {
		t.Errorf("%d groups after %d changes, %d of %d packets answered, %v", len(groups), made, answered, sent, err)
	}
	for _, h := range r.Hosts {
		if log, _ := os.ReadFile(h.LogPath()); strings.Count(string(log), `"msg":"leased"`) != 1 || strings.Contains(string(log), "joining again") {
			t.Errorf("%s has not kept its first session", h.Name)
		}
	}
}

func TestWhileAControllerIsOutOfReachOnlyTheLeaderDeclaresAHostOff(t *testing.T) {
	r := newRig(t, 3, 2)
	operator, err := access.Load(local.AccessPath(r.dir))
	r.ok(err)
	r.Hosts[1].Kill()
	r.Controllers[2].Kill()
	declare := func(at int) error {
		one := operator
		one.Endpoints = operator.Endpoints[at : at+1]
		c, err := one.Client()
		r.ok(err)
		defer c.Close()
		_, err = c.WithRetryFor(time.Second).DeclareHostOff(r.ctx, "host-2")
		return err
	}
	r.eventually("one accepts, and the other sends the caller there", func() bool {
		first, second := declare(0), declare(1)
		return (first == nil || second == nil) && strings.Contains(fmt.Sprint(first, second), "ask the leader")
	})
}
