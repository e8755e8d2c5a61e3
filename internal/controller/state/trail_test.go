package state

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// The trail must have every effect of every command. Four checks hold new code to that:
//
//   - every kind of record in a snapshot is compared below, or is listed as no effect;
//   - every field of such a record alters what the trail stores, or is listed as bookkeeping;
//   - after each command of any test, the fixture finds each altered record in the command's entries;
//   - every kind of command and edit has left an entry in some test of this package.

// shownKind is one kind of stored record.
type shownKind struct {
	part  string // its field in a snapshot
	zero  any
	quiet string // the fields that are bookkeeping, or what hosts have observed
	// show returns all that the trail would store of a record that is created.
	show func(s *State, record any) any
	// all returns a state's records, by a text that an entry about one must contain.
	all func(s *State) map[string]any
}

func kindOf[T any](part, quiet string, show func(*State, *T) any, all func(*State) []*T, key func(*T) any) shownKind {
	return shownKind{part, new(T), quiet, func(s *State, record any) any { return show(s, record.(*T)) }, func(s *State) map[string]any {
		records := map[string]any{}
		for _, record := range all(s) {
			records[fmt.Sprint(key(record))] = record
		}
		return records
	}}
}

func recorderOf(s *State) recorder { return recorder{write: &write{State: s}} }

func each[T, U any](list []T, convert func(T) U) (out []U) {
	for _, item := range list {
		out = append(out, convert(item))
	}
	return out
}

var shownKinds = []shownKind{
	kindOf("VMs", "Tenant Created Version Placed HasRun MakesDisk LastOff HasUnlistedDisk DiskLost Reported Reason Signs Serial Restored Heard "+
		"Console "+ // the note of its entry shows this: see TestEachConsoleSessionEndsOnceInTheTrail
		"NextDisk Host Second Transfer Boot Force Resumes Held", // these show only against a stored host or an earlier record: see TestWhatTheTrailSaysOfAVM in package api
		func(s *State, v *VM) any { return []any{recorderOf(s).vm(Diff[VM]{After: v})} },
		func(s *State) []*VM { return byKey(&s.vms) }, func(v *VM) any { return v.ID }),
	kindOf("Groups", "Tenant Created Version RuleDescriptions", // descriptions show only beside their rules
		func(s *State, g *Group) any { return recorderOf(s).group(Diff[Group]{After: g}) },
		func(s *State) []*Group { return byKey(&s.groups) }, func(g *Group) any { return g.ID }),
	kindOf("Blocks", "Grace Owed Extends", func(_ *State, b *Block) any { return BlockChange{After: new(b.shown())} },
		func(s *State) (all []*Block) {
			for _, t := range byKey(&s.tenants) {
				all = slices.AppendSeq(all, t.blocks.All())
			}
			return all
		}, func(b *Block) any { return fmt.Sprint(b.Tenant, b.BlockKey) }),
	kindOf("Floating", "Tenant Taken Attached Detached Doubted", func(_ *State, f *Floating) any { return []any{f.Addr, f.Returns} },
		func(s *State) []*Floating { return byKey(&s.floating) }, func(f *Floating) any { return f.Addr }),
	kindOf("Tenants", "Created DefaultGroup GroupsVersion PolicyVersion Lifted ForgottenFailure PowerSweep Usage",
		func(_ *State, t *Tenant) any { return []any{t.ID, t.Name, t.values(), t.Quarantines} },
		func(s *State) []*Tenant { return each(byKey(&s.tenants), func(t *tenant) *Tenant { return &t.Tenant }) }, func(t *Tenant) any { return t.ID }),
	kindOf("Hosts", "Enrolled CertificateEnds FormerKeys Reassigned Live Release Faults CutOff UnboundAt DetachedAt FloatingAt Darkening Maintenances Drained Heard Used VMs Kind Store ReservedMiB KeptDisks JoinsFrom Exposed Sheltered Unreported Resolvers",
		func(_ *State, h *Host) any { return []any{h.ID, h.Name, h.values()} },
		func(s *State) []*Host { return each(byKey(&s.hosts), func(h *host) *Host { return &h.Host }) }, func(h *Host) any { return h.ID }),
	kindOf("Tokens", "Maker Tenant Hash Created", func(_ *State, t *Token) any { return []any{t.ID, t.Name, t.values(nil)} },
		func(s *State) []*Token { return byKey(&s.tokens) }, func(t *Token) any { return t.ID }),
	kindOf("Images", "DiskMiB FileMiB",
		func(_ *State, i *Image) any {
			served := *i
			served.URL = fmt.Sprintf("https://%x", i.URL) // only the server shows
			return []any{i.Name, served.values()}
		},
		func(s *State) []*Image { return s.images.Values() }, func(i *Image) any { return i.Name }),
	kindOf("DiskSnapshots", "Tenant Created Groups Disk SizeMiB Series Parent Epoch Version Stored Host Problem Signs Suspect Damaged Writing",
		func(_ *State, s *DiskSnapshot) any { return []any{s.ID, s.Name, s.State, s.VM, s.VMName} },
		func(s *State) []*DiskSnapshot { return s.snapshots.all.Values() }, func(s *DiskSnapshot) any { return s.ID }),
	kindOf("Repository", "Repository Marked Marker Shared Missed", func(_ *State, r *Repository) any { return r.values() },
		func(s *State) []*Repository { return []*Repository{new(s.repository)} }, func(*Repository) any { return "snapshots" }),
	kindOf("DefaultLimits", "", func(_ *State, l *vm.Limits) any { return values{}.limits(*l) },
		func(s *State) []*vm.Limits { return []*vm.Limits{new(s.defaultLimits)} }, func(*vm.Limits) any { return "default" }),
	kindOf("APICertificate", "Chain Key NotBefore", func(_ *State, c *APICertificate) any { return c.values() },
		func(s *State) []*APICertificate {
			return slices.DeleteFunc([]*APICertificate{s.apiCertificate}, func(c *APICertificate) bool { return c == nil })
		}, func(*APICertificate) any { return "api" }),
	kindOf("Controllers", "Node", func(_ *State, c *Controller) any { return []any{c.Name, c.values()} },
		(*State).Controllers, func(c *Controller) any { return c.Name }),
	kindOf("Network", "ClosesPools Since", func(_ *State, n *OutsideNetwork) any { return []any{n.Prefix, n.values()} },
		func(s *State) []*OutsideNetwork {
			return each(s.OutsideNetworks(), func(n OutsideNetwork) *OutsideNetwork { return &n })
		},
		func(n *OutsideNetwork) any { return n.Prefix }),
	kindOf("Pools", "Added Issued Released", func(_ *State, p *Pool) any { return []any{p.Prefix, p.Floating} },
		func(s *State) []*Pool { return each(s.Pools(), func(p Pool) *Pool { return &p }) }, func(p *Pool) any { return p.Prefix }),
}

func TestEveryKindOfStoredRecordIsHeldToTheTrail(t *testing.T) {
	const noEffects = "Header End Ledger Requests Receipts RecentReceipts UndatedReceipts Clock KeyTicks KeyDates LongAnswers Audit Operations Debts Disks Chores format1Part " +
		"Issued Freed ControllersChanged Followers Awaited FormerPools RemovedImages Retired ForgottenFailure Results Fingerprints Revision"
	for _, stored := range []reflect.Type{reflect.TypeFor[part](), reflect.TypeFor[header]()} {
		for field := range stored.Fields() {
			if !slices.Contains(strings.Fields(noEffects), field.Name) && !slices.ContainsFunc(shownKinds, func(k shownKind) bool { return k.part == field.Name }) {
				t.Errorf("a snapshot's %s are in neither shownKinds nor noEffects", field.Name)
			}
		}
	}
}

func TestEveryFieldOfARecordShowsInTheTrail(t *testing.T) {
	s, r := New(), rand.New(rand.NewPCG(1, 1))
	for _, kind := range shownKinds {
		recordType := reflect.TypeOf(kind.zero).Elem()
		for _, path := range leaves(recordType, nil) {
			top := recordType.Field(path[0]).Name
			record, shows := reflect.New(recordType), false
			for try := 0; try < 20 && !shows; try++ { // a flag is filled at random
				field := record.Elem().FieldByIndex(path)
				fill(r, field)
				if field.CanInt() {
					field.SetInt(int64(try + 1))
				}
				shows = !reflect.DeepEqual(kind.show(s, record.Interface()), kind.show(s, kind.zero))
			}
			if !shows && !slices.Contains(strings.Fields(kind.quiet), top) {
				t.Errorf("the trail does not show %s (%s) of a %s: add it in record_values.go or, if it is bookkeeping, to shownKinds",
					top, recordType.FieldByIndex(path).Name, recordType.Name())
			}
		}
	}
}

// leaves lists the exported fields of a struct, and of those within it.
func leaves(t reflect.Type, prefix []int) (paths [][]int) {
	for i := range t.NumField() {
		switch field, path := t.Field(i), append(slices.Clip(prefix), i); {
		case !field.IsExported():
		case field.Type.Kind() == reflect.Struct:
			paths = append(paths, leaves(field.Type, path)...)
		default:
			paths = append(paths, path)
		}
	}
	return paths
}

// watchTrail comes before a command, and returns the check that follows it. That compares whole states, so it leaves out large ones.
func watchTrail(t testing.TB, s *State, c *Command) func([]Record) {
	if _, isTest := t.(*testing.T); !isTest {
		return func([]Record) {}
	}
	small := func() bool {
		return s.vms.Len()+s.ruleCount+s.groups.Len()+s.tokens.Len()+s.hosts.Len()+s.tenants.Len() <= 100 &&
			!slices.ContainsFunc(byKey(&s.tenants), func(t *tenant) bool { return t.Usage.Blocks+t.Usage.OperatorBlocks > 100 })
	}
	var before *State
	if small() {
		before = s.Freeze()
	}
	return func(records []Record) {
		t.Helper()
		entries := slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return !r.IsEntry() })
		if len(entries) > 0 {
			noteRecorded(c)
		}
		if before != nil && small() {
			checkTrail(t, before, s, entries)
		}
	}
}

func checkTrail(t testing.TB, before, after *State, entries []Record) {
	t.Helper()
	for _, kind := range shownKinds {
		was, now := kind.all(before), kind.all(after)
		for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(now)) {
			if was[key] == now[key] || was[key] != nil && now[key] != nil && sameInTrail(kind, after, was[key], now[key]) {
				continue
			}
			if !slices.ContainsFunc(entries, func(r Record) bool { return mentions(&r, key) }) {
				t.Fatalf("the command altered %s of the %s, from %+v to %+v, and the trail has only %+v", key, kind.part, was[key], now[key], entries)
			}
		}
	}
}

// sameInTrail shows both records against one state, since a group's new name is no change of its members.
func sameInTrail(kind shownKind, s *State, was, now any) bool {
	if v, isVM := now.(*VM); isVM {
		before, measured := was.(*VM), *v
		if before.Boot != v.Boot {
			return false
		}
		if v.Version == before.Version { // no edit, but a host's word on the disk's size, or the upgrade's record of it
			measured.Disk, measured.DiskMiB = before.Disk, before.DiskMiB
		}
		now = &measured
	}
	return reflect.DeepEqual(was, now) || reflect.DeepEqual(kind.show(s, was), kind.show(s, now))
}

func mentions(r *Record, key string) bool {
	if t, isTenant := id.ParseTenant(key); isTenant && r.Cut != nil && r.Tenant == t {
		return true
	}
	return strings.Contains(fmt.Sprint(r.What, r.Taken, r.Released, r.Forsaken, r.Objects, each(r.Groups, func(g GroupChange) id.Group { return g.ID }),
		each(r.VMs, func(v VMChange) []any {
			if was, now := cmp.Or(v.Before, new(VMFacts)).Floating, cmp.Or(v.After, new(VMFacts)).Floating; was != now {
				return []any{v.ID, was, now}
			}
			return []any{v.ID}
		}), each(r.Blocks, func(b BlockChange) string { return fmt.Sprint(r.Tenant, b.Key()) })), key)
}

var recordedKinds sync.Map // by the name of the field of Command or Edit

func noteRecorded(c *Command) {
	requests := []any{c}
	if c.Change != nil {
		requests = append(requests, each(c.Change.Edits[:min(len(c.Change.Edits), 20)], func(e Edit) any { return &e })...)
	}
	for _, request := range requests {
		for field, value := range reflect.ValueOf(request).Elem().Fields() {
			if !value.IsZero() {
				recordedKinds.Store(field.Name, true)
			}
		}
	}
}

func TestMain(m *testing.M) {
	const noEffects = "BeginChores SentAfter IfTaken IfQuarantine Settle Note"
	status := m.Run()
	if status == 0 && *recordLogs {
		if err := testsLogs.save(); err != nil {
			fmt.Println("FAIL: recording the logs:", err)
			status = 1
		}
	}
	for _, name := range []string{"test.run", "test.skip", "test.list", "test.fuzz"} {
		if status != 0 || flag.Lookup(name).Value.String() != "" {
			os.Exit(status)
		}
	}
	for _, request := range []reflect.Type{reflect.TypeFor[Command](), reflect.TypeFor[Edit]()} {
		for field := range request.Fields() {
			_, recorded := recordedKinds.Load(field.Name)
			isKind := field.Type.Kind() == reflect.Pointer || field.Type.Kind() == reflect.Slice
			if isKind && !recorded && !slices.Contains(strings.Fields(noEffects), field.Name) {
				fmt.Printf("FAIL: in no test of this package does %s.%s leave an entry in the trail: see trail_test.go\n", request.Name(), field.Name)
				status = 1
			}
		}
	}
	os.Exit(status)
}

func TestARevokedHostsEntryWaitsUntilItIsDark(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	revoke := f.must(Command{RevokeHost: &HostCommand{Host: f.hostIDs[0]}})
	f.State = reload(t, f.State)
	equal(t, "it waits", revoke.Records[0].WaitsForVMs && f.AwaitsVMs(id.Fleet, revoke.Version), true)
	loss := f.lose(f.hostIDs[0])
	equal(t, "the loss completes it", slices.ContainsFunc(loss.Records, func(r Record) bool { return r.Completes == revoke.Version }), true)
	equal(t, "it waits", f.AwaitsVMs(id.Fleet, revoke.Version), false)
}
