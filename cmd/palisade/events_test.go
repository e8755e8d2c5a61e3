package main

import (
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

// eventsUntil follows acme's events, and leaves the bookmarks out.
func (r *rig) eventsUntil(after client.Version, last func(client.Event) bool) (all []client.Event, _ error) {
	for e, err := range r.acme.Events(r.ctx, client.EventQuery{After: &after}) {
		if err != nil {
			return all, err
		}
		if e.IsBookmark() {
			continue
		}
		if all = append(all, e); last(e) {
			break
		}
	}
	return all, r.ctx.Err()
}

func (r *rig) createGroup(name string) client.Version {
	r.Helper()
	made, err := r.acme.CreateGroup(r.ctx, client.GroupSpec{Name: name})
	r.ok(err)
	return made.Version
}

// Each controller dies in turn, so the reader's does, and the leader.
func TestEventsHaveNoGapOrRepeatWhileMachinesDie(t *testing.T) {
	r := newRig(t, 3, 3)
	dbIsLost := func(e client.Event) bool {
		return slices.ContainsFunc(e.VMs, func(v client.VMEvent) bool { return v.Name == "db" && v.State == client.VMUnreachable })
	}
	began, ended := r.createGroup("first"), make(chan error)
	var live []client.Event
	go func() {
		var err error
		live, err = r.eventsUntil(began, dbIsLost)
		ended <- err
	}()
	var made, seen []client.Version
	for _, c := range r.Controllers {
		for i := range 10 {
			if made = append(made, r.createGroup(fmt.Sprint("g", len(made)))); i == 4 {
				c.Kill()
			}
		}
		r.revive(c)
		r.run("status", "--wait", "1m")
	}
	r.Hosts[1].Kill()
	r.ok(<-ended)
	r.ok(r.Hosts[1].Start())

	for _, e := range live {
		if len(e.Changes) > 0 {
			seen = append(seen, e.Version)
		}
	}
	later, err := r.eventsUntil(began, dbIsLost)
	r.ok(err)
	if !slices.Equal(seen, made) || !reflect.DeepEqual(later, live) {
		t.Errorf("the changes were %v, and a reader saw %v, in %+v; a later one saw %+v", made, seen, live, later)
	}
}

func TestEventsGoOnFromBeforeABackupAndNotFromAfterIt(t *testing.T) {
	r := newRig(t, 1, 2)
	kept := r.createGroup("kept")
	r.run("backup", r.path("backup"))
	undone := r.createGroup("undone")
	r.killAndRestore(r.path("backup"))
	r.refused("a restore from a backup has undone", "", "-t", "acme", "events", "--after", fmt.Sprint(undone))
	events, err := r.eventsUntil(kept-1, func(e client.Event) bool { return e.Version > kept && len(e.Changes) > 0 })
	r.ok(err)
	if events[0].Version != kept || !strings.Contains(events[len(events)-1].Changes[0].Summary, "restore") {
		t.Errorf("the events are %+v", events)
	}
}

func TestTheManualsPythonRunsAndItsVMEndsAcrossAFailover(t *testing.T) {
	namespacetest.Needs(t, "python3")
	r := newRig(t, 3, 2)
	page, err := os.ReadFile("../../docs/tenants/events.md")
	r.ok(err)
	r.run("-t", "acme", "token", "create", "robot", "--save", r.path("robot.json"))
	r.Controllers[0].Kill() // It is the first that the example tries.
	example := exec.CommandContext(r.ctx, "python3", "-c", string(regexp.MustCompile("(?s)```python\n(.*?)```").FindSubmatch(page)[1]))
	example.Env = append(os.Environ(), "PALISADE_CONFIG="+r.path("robot.json"))
	if out, err := example.CombinedOutput(); err != nil || !strings.HasSuffix(string(out), "job is running\n") {
		t.Fatalf("the example ends with %v:\n%s", err, out)
	}
	r.revive(r.Controllers[0])
	r.run("status", "--wait", "1m")

	r.refused("both protected", "", "-t", "acme", "vm", "update", "job", "--protect")
	if shown := r.run("-t", "acme", "vm", "show", "job"); !strings.Contains(shown, "to be deleted") {
		t.Errorf("vm show says:\n%s", shown)
	}
	began := r.createGroup("mark")
	r.run("-t", "acme", "vm", "update", "job", "--ttl", "1s")
	status, err := r.Client.Status(r.ctx)
	r.ok(err)
	r.Controllers[slices.IndexFunc(status.Controllers, func(c client.Controller) bool { return c.Leader })].Kill()
	_, err = r.eventsUntil(began, func(e client.Event) bool {
		return len(e.Changes) > 0 && e.Changes[0].Details[0].Action == "delete_vm" && e.Changes[0].Details[0].Expired
	})
	r.ok(err)
	r.refused("there is no VM", "", "-t", "acme", "vm", "show", "job")
}
