package qemu

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/repository/repositorytest"
)

// savedGuest is a counter that notes which number its disk had by when. Only its first boot pings, so those pings are the old copy's.
type savedGuest struct {
	clusterGuest
	synced map[time.Time]int
}

func (c *cluster) createSaved(tenant, flags string, watcher clusterGuest) *savedGuest {
	script := fmt.Sprintf("test $(wc -l </disk/boots) = 1 && ping -q -i 0.2 %s &\n%s", watcher.addr, counter)
	c.run(script, fmt.Sprintf("-t %s vm create db --host host-1 --image tiny --memory 192 --disk 1500 --user-data - %s", tenant, flags))
	s := &savedGuest{clusterGuest{cluster: c, tenant: tenant, name: "db"}, map[time.Time]int{}}
	s.addr = s.show().Address
	return s
}

func (s *savedGuest) note() int {
	n := s.count()
	s.synced[time.Now()] = n
	return n
}

func (s *savedGuest) saved() []client.Snapshot {
	all, _ := client.All(s.Client.Tenant(client.TenantID(s.tenant)).Snapshots(s.t.Context(), "db")) // The callers ask again.
	return slices.DeleteFunc(all, func(s client.Snapshot) bool { return s.State != client.SnapshotReady })
}

// isBack wants it on another host, with all that it had synced when its newest snapshot was asked for.
func (s *savedGuest) isBack(newest client.Snapshot) {
	s.t.Helper()
	least := 0
	for at, n := range s.synced {
		if at.Before(newest.Created) {
			least = max(least, n)
		}
	}
	s.bootedFrom(max(least, 1), math.MaxInt)
	s.awaitState(client.VMRunning)
	if v := s.show(); v.Address != s.addr || v.HostName == "host-1" || v.Recovery.Snapshot != newest.ID || !v.Recovery.To.Equal(newest.Created) {
		s.t.Fatalf("%s's VM is %+v, with %+v, and its newest snapshot was %+v", s.tenant, v, v.Recovery, newest)
	}
	s.t.Logf("%s's VM had synced %d by its snapshot of %s, and has found %d", s.tenant, least, newest.Created.Format(time.TimeOnly), s.numbers(`near (\d+),`)[0])
}

// replaceLeader kills the leader, and starts it again once another leads.
func (c *cluster) replaceLeader() {
	c.t.Helper()
	var leader string
	leads := func(s *client.Status) bool {
		i := slices.IndexFunc(s.Controllers, func(c client.Controller) bool { return c.Leader && c.Name != leader })
		if i >= 0 {
			leader = s.Controllers[i].Name
		}
		return i >= 0
	}
	must(c.t, c.Await(c.t.Context(), "a leader", leads))
	killed := c.Controllers[slices.IndexFunc(c.Controllers, func(c *local.Controller) bool { return c.Name == leader })]
	killed.Kill()
	must(c.t, c.Await(c.t.Context(), "another leader", leads))
	must(c.t, killed.Start())
}

func TestADeadHostsGuestsComeBackFromTheirScheduledSnapshots(t *testing.T) {
	c := startMachines(t, 3, 3)
	c.useBucket(repositorytest.Seaweed(t))
	for _, tenant := range []string{"red", "blue", "green"} {
		c.run("", "tenant create "+tenant)
	}
	c.run("", "-t red rule add default ingress icmp from default")
	watcher := c.create("red", "watcher", "host-3", "")
	const schedule = "--snapshot-every 1m --keep 1 --protect"
	red, blue, green := c.createSaved("red", "", watcher), c.createSaved("blue", "", watcher), c.createSaved("green", "", watcher)
	unsaved := c.create("green", "unsaved", "host-1", "")
	guests, first := []*savedGuest{red, blue, green}, map[*savedGuest]client.SnapshotID{}
	for _, s := range guests {
		s.note()
		s.do("update " + schedule)
	}
	red.do("update --recover 1m")
	c.refuses("-t red vm delete db", "is protected")
	c.refuses("-t blue vm recover db", "not known to be dead")

	t.Log("schedules go on under another leader, and prune")
	for _, s := range guests {
		eventually(t, func() (bool, any) { return len(s.saved()) > 0, s.show().SnapshotSchedule })
		first[s] = s.saved()[0].ID
	}
	c.replaceLeader()
	for _, s := range guests {
		eventually(t, func() (bool, any) {
			for _, each := range guests {
				each.note()
			}
			saved := s.saved()
			return len(saved) == 1 && saved[0].ID != first[s], s.show().SnapshotSchedule
		})
	}

	t.Log("the host is lost while its guests run on")
	last := red.note()
	c.Hosts[0].Kill()
	red.awaitState(client.VMUnreachable)
	newest := map[*savedGuest]client.Snapshot{red: red.saved()[0], blue: blue.saved()[0], green: green.saved()[0]}
	pings := slices.Max(watcher.awaitMore(`pinged (\d+) times`, 2))
	if out := blue.do("recover"); !strings.Contains(out, string(newest[blue].ID)) || pings == 0 {
		t.Errorf("after %d pings, the recovery says %q", pings, out)
	}
	blue.isBack(newest[blue])

	t.Log("a VM recovers by itself, though the leader dies in its wait")
	c.replaceLeader()
	eventually(t, func() (bool, any) { v := red.show(); return v.Recovery != nil, v })
	red.isBack(newest[red])

	t.Log("a drain recovers the rest, and names the VM that has no snapshot")
	out, err := c.try("", "host drain host-1 --from-snapshots")
	if !strings.Contains(out, string(newest[green].ID)) || !strings.Contains(fmt.Sprint(err), "green/unsaved (it has no sound snapshot)") {
		t.Errorf("the drain says %q and %v", out, err)
	}
	t.Log(out, err)
	green.isBack(newest[green])

	t.Log("the host returns, keeps the old disks, and passes none of their packets")
	must(t, c.Hosts[0].Start())
	unsaved.awaitState(client.VMRunning)
	watcher.wasPinged(pings)
	kept := strings.Fields(c.run("", "-t red disk list --kept"))
	old := kept[slices.IndexFunc(kept, func(word string) bool { return strings.HasPrefix(word, "d-") })]
	c.run("", "host uncordon host-1")
	c.run(counter, "-t red vm create late --image tiny --memory 192 --disk 1500 --user-data -")
	c.run("", "-t red vm stop late --force")
	eventually(t, func() (bool, any) { _, err := c.try("", "-t red disk import late --kept "+old); return err == nil, err })
	c.run("", "-t red vm start late")
	clusterGuest{cluster: c, tenant: "red", name: "late"}.bootedFrom(last, math.MaxInt)
	watcher.wasPinged(pings)
}
