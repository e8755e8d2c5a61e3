package main

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

const (
	guestCount                      = 4
	imagePort, reportPort, gatePort = "7000", "7001", "7002"
	firstDiskMiB                    = 48
	guestPatience                   = 4 * time.Minute // for a guest to be back at work, through whatever faults come
)

//go:embed ledger.sh
var ledgerScript string

// A report is what a real guest told the audit. ledger.sh sends them.
type report struct {
	VM, Boot string
	Kind     reportKind
	Number   int
	Flaws    int     // entries of the ledger that are not in their place
	Sectors  int     // of its disk
	Serial   int     // counts the reports about the ledger in one boot
	Cue      instant // the audit's time as the guest had last heard it, so the report is of a later moment
	At       instant
	Host     string // whose NAT address it came from
}

type reportKind string

const (
	flushed    reportKind = "flushed"   // the entry with this number
	readLedger reportKind = "read"      // this many entries, from the disk itself; each boot begins with one
	heardPeer  reportKind = "connected" // the peer has just answered on the connection with this number
	passedGate reportKind = "passed"    // a port that opens and closes, after the time that is the number
)

// A mischief is how a guest is told to misbehave, until its next boot.
type mischief string

const (
	panicNow mischief = "panic"
	deafen   mischief = "deafen" // to the power button
)

// runGuests keeps real guests writing, moving and being restored while the cluster is injured.
func (a *audit) runGuests(injure func(context.Context, *rand.Rand) error) error {
	ctx, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	fork := forker()
	go a.watchStrain(ctx, a.dir)
	if err := errors.Join(a.serveGuests(ctx), a.addTenant(ctx, fork())); err != nil {
		return err
	}
	t := a.tenants[0]
	keepers, err := a.bootGuests(ctx, t)
	if err != nil {
		return err
	}
	load, stop := context.WithCancel(ctx)
	for i, k := range keepers {
		k.rng = fork()
		first := [guestCount]operationKind{liveMove, takeSnapshot, panicInMove, deafMove}[i]
		a.work.Go(func() { a.succeeds("the work on "+string(k.vm), k.keepBusy(ctx, load, first)) })
	}
	for i := range a.controllers {
		rng := fork()
		a.work.Go(func() { a.watchLeader(load, i, rng) })
	}
	if !*untimed {
		a.work.Go(func() { a.swingGate(ctx, load, t) })
	}
	a.note(func(r *record) { r.Loaded = now() })
	err = injure(ctx, fork())
	stop()
	a.note(func(r *record) { r.Ended = now() })
	defer time.AfterFunc(guestPatience+2*patience, giveUp).Stop()
	a.work.Wait()
	return errors.Join(err, a.tryLeftovers(ctx, keepers[0].api), a.tryRestore(ctx, fork(), keepers))
}

func (a *audit) repository() string { return filepath.Join(a.dir, "snapshots") }

// serveGuests gives the cluster an image and a repository, and listens for reports.
func (a *audit) serveGuests(ctx context.Context) error {
	image, err1 := os.ReadFile(*guestImage)
	images, err2 := net.Listen("tcp", router+":"+imagePort)
	reports, err3 := net.Listen("tcp", router+":"+reportPort)
	gate, err4 := net.Listen("tcp", router+":"+gatePort)
	if err := errors.Join(err1, err2, err3, err4, os.Mkdir(a.repository(), 0o700), hearFloating(a.hosts)); err != nil {
		return err
	}
	go func() { // If this fails, so does a guest.
		_ = http.Serve(images, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, *guestImage) }))
	}()
	go serveEach(reports, a.takeReport)
	go serveEach(gate, a.takeReport)
	_, err1 = a.operator.AddImage(ctx, client.Image{Name: "ledger", URL: fmt.Sprint("http://", images.Addr(), "/image"), SHA256: fmt.Sprintf("%x", sha256.Sum256(image))})
	_, err2 = a.operator.SetRepository(ctx, client.RepositorySpec{Address: a.repository()})
	return errors.Join(err1, err2)
}

func (a *audit) takeReport(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(long)) // A guest that moves leaves its connection open.
	var got report
	if _, err := fmt.Fscanln(conn, &got.VM, &got.Boot, &got.Kind, &got.Number, &got.Flaws, &got.Sectors, &got.Serial, &got.Cue); err != nil {
		return
	}
	if i := slices.IndexFunc(a.hosts, func(m *machine) bool { return m.address == addrPort(conn.RemoteAddr()).Addr().String() }); i >= 0 {
		got.Host = a.hosts[i].name
	}
	var reply string
	a.note(func(r *record) {
		got.At = now()
		reply = fmt.Sprintln(int64(got.At), a.fills, a.orders[got.VM])
		r.Reports = append(r.Reports, got)
	})
	fmt.Fprint(conn, reply)
}

// bootGuests makes a ring of guests, of which each keeps a connection to the next. The first two have floating addresses, and use them for that.
func (a *audit) bootGuests(ctx context.Context, t *tenant) (keepers []*keeper, err error) {
	edits := []client.Edit{setRules("red", []client.Rule{
		{Direction: client.Egress, Protocol: client.TCP, Ports: reportPort, CIDR: router + "/32"},
		{Direction: client.Egress, Protocol: client.TCP, Ports: "7", CIDR: "0.0.0.0/0"},
		{Direction: client.Ingress, Protocol: client.TCP, Ports: "7", CIDR: "0.0.0.0/0"},
	})}
	api := a.operator.WithRetryFor(guestPatience).Tenant(t.id)
	floating, err := api.Change(ctx, slices.Repeat([]client.Edit{{TakeAddress: &client.FloatingSpec{}}}, 2))
	if err != nil {
		return nil, err
	}
	peers := map[string]string{}
	for i := range guestCount {
		name := fmt.Sprint("guest", i)
		peers[name] = fmt.Sprint("guest", (i+1)%guestCount)
		peer := peers[name] + vmZone
		if i == 0 {
			peer = floating.Results[1].Address
		}
		settings := fmt.Sprintf("#!/bin/sh\nvm=%s peer=%s audit=%s reports=%s gate=%s untimed=%t\n", name, peer, router, reportPort, gatePort, *untimed)
		edits = append(edits, client.Edit{CreateVM: &client.VMSpec{Name: name, Image: "ledger", MemoryMiB: 192, DiskMiB: firstDiskMiB,
			Groups: []client.GroupID{"red", gateGroup}, UserData: settings + ledgerScript}})
		if i < len(floating.Results) {
			edits = append(edits, client.Edit{AttachAddress: &client.AttachAddress{Address: floating.Results[i].Address, VM: client.VMID(name)}})
		}
		keepers = append(keepers, &keeper{audit: a, vm: client.VMID(name), diskMiB: firstDiskMiB, api: api})
	}
	a.note(func(r *record) { r.Peers, r.Untimed = peers, *untimed })
	if c := a.write(ctx, t, edits, nil); c.Version == 0 {
		return nil, fmt.Errorf("cannot make the guests: %s", c.Refused)
	}
	for _, k := range keepers {
		if err := k.settle(ctx); err != nil {
			return nil, err
		}
	}
	return keepers, nil
}

// aimAtMove waits a little for a move to come near its handover. If one does, it puts that move's hosts first, in either order.
func (a *audit) aimAtMove(ctx context.Context, rng *rand.Rand, hosts []*machine) bool {
	first := rng.IntN(2)
	for until := now() + long/4; now() < until && sleep(ctx, slack/10); {
		moves, _ := client.All(a.operator.Moves(ctx, "")) // A round can do without one.
		for _, move := range moves {
			if move.Step == client.MoveMigrating || move.Step == client.MoveCopying {
				ends := []string{move.FromName, move.ToName, move.FromName}[first:][:2]
				slices.SortStableFunc(hosts, func(a, b *machine) int { return slices.Index(ends, b.name) - slices.Index(ends, a.name) })
				return true
			}
		}
	}
	return false
}

// gateGroup has a rule while the gate is open.
const gateGroup client.GroupID = "green"

// swingGate opens and closes a port that the guests keep calling, so that revocations meet their moves.
func (a *audit) swingGate(ctx, load context.Context, t *tenant) {
	rule := client.Rule{Direction: client.Egress, Protocol: client.TCP, Ports: gatePort, CIDR: router + "/32"}
	edits := []client.Edit{{AddRule: &client.AddRule{Group: gateGroup, Rule: rule}}, {RemoveRule: &client.RemoveRule{Group: gateGroup, Rule: &rule}}}
	for n := 0; sleep(load, 3*brief/2); n++ {
		a.write(ctx, t, []client.Edit{edits[n%2]}, nil)
	}
}

// tryLeftovers checks that each VM ends with one disk, and that deleting every snapshot empties the repository.
func (a *audit) tryLeftovers(ctx context.Context, api *client.TenantClient) error {
	snapshots, err := client.All(api.Snapshots(ctx, ""))
	for _, s := range snapshots {
		if failure := api.DeleteSnapshot(ctx, s.ID); client.CodeOf(failure) != client.CodeNotFound {
			err = errors.Join(err, failure)
		}
	}
	files, failure := filepath.Glob(filepath.Join(a.repository(), string(a.tenants[0].id), "*", "*", "*"))
	a.answer(nothingLeft, "the repository's objects", "[]", fmt.Sprint(files))
	var others []client.Disk
	for until := now() + patience; now() < until && sleep(ctx, brief); {
		disks, err := client.All(a.operator.Disks(ctx, client.DiskFilter{}))
		if err != nil {
			return err
		}
		others = slices.DeleteFunc(disks, func(d client.Disk) bool { return d.State == client.DiskReady && len(disks) == guestCount })
		if len(others) == 0 {
			break
		}
	}
	a.answer(nothingLeft, "the disks, unless each VM has one", "[]", fmt.Sprintf("%+v", others))
	return errors.Join(err, failure)
}
