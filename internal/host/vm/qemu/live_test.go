package qemu

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
)

var (
	liveMoves = flag.Int("moves", 3, "how often to move a guest whose gaps are measured")
	allFaults = flag.Bool("all-faults", false, "try every fault at every step of a live move, and not only one step for each")
)

func (c *cluster) slowLinks(rate string) {
	for _, h := range c.Hosts {
		diskfiletest.Shell(c.t, "/", "tc qdisc replace dev "+namespace.PortOf(h.Address)+" root tbf rate "+rate+" burst 64kb latency 1s")
	}
}

// It also measures the gap, which it does not judge.
func TestALiveMoveKeepsAGuestAndItsConnections(t *testing.T) {
	c := startTraffic(t)
	l := c.startLedger("host-1", "host-3")
	pinger := c.create("red", "pinger", "host-3", "stream %[1]s 5000 & ping -q -i 0.005 %[1]s", l.scribe.addr)
	const echoed = `5000:(\d+)\.`
	pinger.awaitMore(echoed, 3)
	longestGap, on := c.watchGaps(c.Hosts[2], l.scribe.addr), 0
	move := func(flags string) {
		on = 1 - on
		c.run("", "-t red vm move --timeout "+patience.String()+" scribe "+c.Hosts[on].Name+flags)
	}
	var gaps, times []time.Duration
	for range *liveMoves {
		longestGap()
		began := time.Now()
		move("")
		times = append(times, time.Since(began))
		pinger.awaitMore(echoed, 2)
		gaps = append(gaps, longestGap())
	}
	slices.Sort(gaps)
	slices.Sort(times)
	n := len(gaps)
	t.Logf("%d moves took %v at the median; their gaps: median %v, p99 %v, longest %v", n, times[n/2], gaps[n/2], gaps[(n*99+99)/100-1], gaps[n-1])
	l.goesOn()

	t.Log("a floating connection survives, and one that is revoked in the middle of the move does not")
	site := l.scribe.float()
	kept, revoked := c.call(site+":5000"), c.call(site+":5001")
	c.slowLinks("200mbit")
	inMidMove := func(line string) {
		source := l.scribe.guestOn(c.Hosts[on])
		whenMigration("active", "pre-switchover")(c.cluster, source, nil, func() { move(" --no-wait") }, func(*qmp) { c.run("", line) })
	}
	inMidMove("-t red rule remove default ingress tcp/5001 from 0.0.0.0/0")
	for l.scribe.show().HostName != c.Hosts[on].Name {
		kept.echoes()
	}
	kept.echoes()
	c.holdsDisks(c.Hosts[1-on], 0)
	kept.echoes()
	if revoked.echo(time.Second) == nil {
		t.Error("the revoked connection passes at the target")
	}
	if boots := l.goesOn(); boots != 1 {
		t.Errorf("the guest has booted %d times", boots)
	}

	t.Log("a quarantine in the middle of a move holds at the source, and then at the target")
	inMidMove("-t red vm quarantine scribe")
	for arrived := false; !arrived; arrived = l.scribe.show().HostName == c.Hosts[on].Name {
		c.isCutOff(kept, 50*time.Millisecond)
	}
	pings := l.scribe.awaitMore(`pinged (\d+) times`, 1)
	c.isCutOff(kept, 500*time.Millisecond)
	l.scribe.wasPinged(pings[len(pings)-1])
	l.scribe.do("unquarantine")
	c.call(site + ":5000")

	t.Log("the guest obeys its button at its target, and boots from all that it wrote")
	l.scribe.do("reboot")
	l.scribe.await("boot 2 is up")
	l.goesOn()
}

// The guest runs one process, so that nothing makes its CPU forget which pages it has been writing to.
func TestTheTargetHasEveryPageAsTheSourceLeftIt(t *testing.T) {
	c := startCluster(t)
	c.run("", "tenant create red")
	g := c.create("red", "counter", "host-1", "kill %%1; echo counting; dd if=/dev/urandom of=/dev/null bs=1M")
	g.await("counting")
	c.slowLinks("100mbit") // so that its memory takes several passes
	source, target := g.guestOn(c.Hosts[0]), g.guestOn(c.Hosts[1])

	t.Log("a first move loses its mirror, and ends for that cause without waiting out the pause's limit")
	ended := make(chan error, 1)
	move := func() {
		_, err := c.try("", "-t red vm move counter")
		ended <- err
	}
	whenMigration("active")(c, source, target, func() { go move() }, func(q *qmp) { q.do("job-cancel", object{"id": mirrorJob}) })
	c.slowLinks("1gbit")
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "could not copy its disk") {
		t.Fatalf("the move ends with %v", err)
	}
	c.holdsDisks(c.Hosts[1], 0)

	c.slowLinks("100mbit")
	begin := func() { c.run("", "-t red vm move --no-wait counter") }
	whenMigration("active")(c, source, target, begin, func(q *qmp) { c.writeUnseen(source, q) })
	whenMigration("completed")(c, source, target, func() {}, func(q *qmp) { c.compareMemory(q, target) })
}

func TestAGuestThatIsTooBusyToMoveRunsOn(t *testing.T) {
	c := startCluster(t)
	c.run("", "tenant create red")
	// That is eight times what the link carries in the longest last copy, so a guest that waits a moment for a core is still too busy.
	busy := c.create("red", "busy", "host-1", "%s", dirtier(t, 1500))
	busy.await("dirtying")
	c.slowLinks("30mbit")
	if _, err := c.try("", "-t red vm move busy"); err == nil || !strings.Contains(err.Error(), "faster than that can be copied") || !strings.Contains(err.Error(), "masquerades will end") {
		t.Fatalf("the move ends with %v", err)
	}
	busy.awaitMore(`pinged (\d+) times`, 2)
	c.holdsDisks(c.Hosts[1], 0)
	c.run("", "-t red vm move busy --cold")
	busy.await("boot 2 is up")
}

func TestAGuestMovesOnlyToACPUThatHasAllItHasSeen(t *testing.T) {
	c := startCluster(t)
	// Guests' own users must be able to run this stand-in, which leaves a feature out of the second host's CPU.
	dir, err := os.MkdirTemp("/var/tmp", "older-cpu")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	genuine, err := exec.LookPath(emulator)
	must(t, errors.Join(err, os.Chmod(dir, 0o755)))
	must(t, os.WriteFile(filepath.Join(dir, emulator), []byte("#!/bin/sh\nexec "+genuine+` "$@" -cpu max,avx2=off`), 0o755))
	older := c.Hosts[1]
	older.Kill()
	older.Env = append(older.Env, "PATH="+dir+":"+os.Getenv("PATH"))
	must(t, older.Start())

	c.run("", "tenant create red")
	spoilt, modest := c.create("red", "spoilt", "host-1", ""), c.create("red", "modest", "host-2", "")
	if _, err := c.try("", "-t red vm move spoilt"); err == nil || !strings.Contains(err.Error(), "CPUs differ: the target's lacks avx2") {
		t.Fatalf("the move ends with %v", err)
	}
	modest.await("listening")

	t.Log("nor is a guest stopped for a host that is shutting down")
	must(t, putMark(modest.guestOn(older).driver.run.path(closingMark)))
	c.refuses("-t red vm move spoilt --cold", "stays where it is, with its disk: its target is shutting down")
	must(t, Resume(filepath.Join(older.Dir, "qemu")))
	if console := spoilt.await("listening"); strings.Contains(console, "guest: shutting down") {
		t.Errorf("the guest was stopped:\n%s", console)
	}

	modest.do("move")
	modest.do("move") // It can go back only if the better CPU was hidden from it.
	for _, g := range []clusterGuest{spoilt, modest} {
		g.awaitMore(`pinged (\d+) times`, 2)
	}
}

// A liveStep begins a move, waits for that to reach it, and calls then, with the source's monitor if it holds that.
type liveStep struct {
	name  string
	reach func(c *cluster, source, target *guest, begin func(), then func(*qmp))
}

// whenMigration holds the source's monitor while it calls then, so the agent gets no further meanwhile. It always has its next
// connection queued, so it looks between any two of the agent's.
func whenMigration(states ...string) func(*cluster, *guest, *guest, func(), func(*qmp)) {
	return func(c *cluster, source, _ *guest, begin func(), then func(*qmp)) {
		next, err := dial(source.monitorPath())
		must(c.t, err)
		defer func() { next.Close() }()
		begin()
		mirrored := false // Until then QEMU speaks of an earlier move.
		spin(c, func() (reached bool) {
			must(c.t, converseOn(c.t.Context(), next, patience, func(q *qmp) error {
				mirror, _ := q.mirror()
				m, _ := q.migration()
				for mirrored && mirror.ID == "" && (m.Status == "pre-switchover" || m.Status == "device") {
					m, _ = q.migration()
				}
				mirrored = mirrored || mirror.ID != ""
				reached = mirrored && slices.Contains(states, m.Status) && (m.Status != "completed" || mirror.ID == "")
				if reached {
					then(q)
					return nil
				}
				next, err = dial(source.monitorPath())
				return err
			}))
			return reached
		})
	}
}

// spin is for steps that are only milliseconds apart.
func spin(c *cluster, until func() bool) {
	for start := time.Now(); !until(); {
		if time.Since(start) > patience {
			c.t.Fatal("the move does not get there")
		}
	}
}

var liveSteps = []liveStep{
	{"the memory is being copied", whenMigration("active", "pre-switchover")},
	{"the guest has stopped", whenMigration("pre-switchover")},
	{"the source has sent all", whenMigration("completed")},
	{"the target has synced", func(c *cluster, _, target *guest, begin func(), then func(*qmp)) {
		begin()
		spin(c, func() bool { return !missing(target.path(store.LayerFile)) })
		then(nil)
	}},
	{"the source has given up", func(c *cluster, source, _ *guest, begin func(), then func(*qmp)) {
		begin()
		spin(c, func() bool { left, _ := store.IsGivenUp(source.dir); return left || missing(source.dir) })
		then(nil)
	}},
}

func TestALiveMoveRunsOneCopyAndLosesNoWriteWhateverFailsAtAnyStep(t *testing.T) {
	c := startHosts(t, 3)
	c.run("", "tenant create red")
	c.run("", "-t red rule add default ingress tcp/6000 from default")
	l := c.startLedger("host-1", "host-3")
	c.slowLinks("1gbit")

	// Each fault returns its end. Only one that ends a QEMU, or outlasts a lease, may cost the guest its memory or its connection.
	type fault func(*local.Host, *guest) (mend func())
	kill := func(p *local.Process) func() {
		p.Kill()
		return func() { must(t, p.Start()) }
	}
	outlast := func(mend func()) func() {
		return func() {
			time.Sleep(pauseLimit + 2*time.Second)
			mend()
		}
	}
	faults := []struct {
		name    string
		do      fault
		reboots bool
	}{
		{"its agent is killed", func(h *local.Host, _ *guest) func() { return kill(h.Process) }, false},
		{"its agent is paused", func(h *local.Host, _ *guest) func() {
			must(t, h.Freeze())
			return outlast(func() { must(t, h.Signal(syscall.SIGCONT)) })
		}, false},
		{"it is cut off", func(h *local.Host, _ *guest) func() {
			port, err := netlink.LinkByName(namespace.PortOf(h.Address))
			must(t, err)
			hole := &netlink.GenericQdisc{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: port.Attrs().Index, Handle: netlink.MakeHandle(9, 0), Parent: netlink.HANDLE_ROOT}, QdiscType: "blackhole"}
			must(t, netlink.QdiscReplace(hole))
			return outlast(func() {
				must(t, netlink.QdiscDel(hole))
				c.slowLinks("1gbit")
			})
		}, false},
		{"its agent and its QEMU are killed", func(h *local.Host, g *guest) func() {
			mend := kill(h.Process)
			g.loadRecord()
			if qemu := g.lockHolder(); qemu != nil {
				qemu.signal(syscall.SIGKILL)
				qemu.close()
			}
			return mend
		}, true},
		{"the controller is killed", func(*local.Host, *guest) func() { return kill(c.Controllers[0].Process) }, false},
	}
	boots := 1
	for i, f := range faults {
		for party, role := range []string{"source", "target"} {
			for j, step := range liveSteps {
				if !*allFaults && i > 0 && j != (i+2*party)%len(liveSteps) {
					continue
				}
				hosts := []*local.Host{c.Hosts[0], c.Hosts[1]}
				if l.scribe.show().HostName != hosts[0].Name {
					slices.Reverse(hosts)
				}
				guests := []*guest{l.scribe.guestOn(hosts[0]), l.scribe.guestOn(hosts[1])}
				began := time.Now()
				begin := func() { c.run("", "-t red vm move --no-wait scribe "+hosts[1].Name) }
				var mend func()
				step.reach(c, guests[0], guests[1], begin, func(*qmp) { mend = f.do(hosts[party], guests[party]) })
				mend()
				c.awaitRest()
				if f.reboots {
					eventually(t, func() (bool, any) {
						_, err := c.try("", "-t red vm start scribe")
						return err == nil && (guests[0].alive() || guests[1].alive()), err
					})
				}
				on, booted := l.scribe.show().HostName, l.goesOn()
				for _, h := range hosts {
					c.holdsDisks(h, map[bool]int{true: 1}[h.Name == on])
				}
				t.Logf("once %s, at the %s %s: moved %v, rebooted %v, in %v", step.name, role, f.name, on == hosts[1].Name, booted > boots, time.Since(began).Round(time.Second))
				if i == 0 && role == "target" && j == 0 && on != hosts[1].Name {
					t.Fatal("the target's next agent has not taken the guest")
				}
				if booted > boots && !f.reboots {
					t.Fatal("the guest has rebooted")
				}
				boots = booted
			}
		}
	}
}

// awaitRest returns once no move is under way, and the cluster is healthy.
func (c *cluster) awaitRest() {
	c.t.Helper()
	eventually(c.t, func() (bool, any) {
		moves, err := client.All(c.Client.Moves(c.t.Context(), ""))
		out, sick := c.try("", "status")
		return err == nil && sick == nil && len(moves) == 0, fmt.Sprint(moves, err, out, sick)
	})
}

func TestAGuestThatDiesJustBeforeItIsResumedHasCrashed(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x91, image, "")
	must(t, h.Start(t.Context(), spec))
	must(t, syscall.Kill(h.pid(spec.ID), syscall.SIGKILL))
	must(t, h.Resume(t.Context(), spec.ID))
	h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Crashed, Reason: reasonDied})
}
