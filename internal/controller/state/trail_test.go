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

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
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
	part  string // its name in store.Kinds, or its field of the settings
	zero  any
	quiet string // the fields that are bookkeeping, or what hosts have observed
	// show returns all that the trail would store of a record that is created.
	show func(s *store.View, record any) any
	// all returns a state's records, by a text that an entry about one must contain.
	all func(s *store.View) map[string]any
}

func kindOf[T any](part, quiet string, show func(*store.View, *T) any, all func(*store.View) []*T, key func(*T) any) shownKind {
	return shownKind{part, new(T), quiet, func(s *store.View, record any) any { return show(s, record.(*T)) }, func(s *store.View) map[string]any {
		records := map[string]any{}
		for _, record := range all(s) {
			records[fmt.Sprint(key(record))] = record
		}
		return records
	}}
}

func recordOf(s *store.View, groups []model.Diff[model.Group], vms []model.Diff[model.VM]) (r model.Record) {
	change.RecordDiffs(s, 0, &r, groups, vms)
	return r
}

func each[T, U any](list []T, convert func(T) U) (out []U) {
	for _, item := range list {
		out = append(out, convert(item))
	}
	return out
}

var shownKinds = []shownKind{
	kindOf("VMs", "Tenant Created Version Placed HasRun MakesDisk LastOff HasUnlistedDisk DiskLost Recovering Reported Reason Signs Serial Restored ExpiryDoubted KeepDoubted RecoveryDoubted Heard "+
		"Console "+ // the note of its entry shows this: see TestEachConsoleSessionEndsOnceInTheTrail
		"NextDisk Host Second Transfer Boot Force Resumes Held", // these show only against a stored host or an earlier record: see TestWhatTheTrailSaysOfAVM in package api
		func(s *store.View, v *model.VM) any {
			return []any{recordOf(s, nil, []model.Diff[model.VM]{{After: v}}).VMs[0]}
		},
		func(s *store.View) []*model.VM { return slices.Collect(s.AllVMs()) }, func(v *model.VM) any { return v.ID }),
	kindOf("groups", "Tenant Created Version RuleDescriptions Ends", // descriptions and ends show only beside their rules
		func(s *store.View, g *model.Group) any {
			return recordOf(s, []model.Diff[model.Group]{{After: g}}, nil).Groups[0]
		},
		allGroups, func(g *model.Group) any { return g.ID }),
	kindOf("blocks", "Grace Owed Extends", func(_ *store.View, b *model.Block) any { return model.BlockChange{After: new(b.Shown())} },
		func(s *store.View) (all []*model.Block) {
			for _, t := range s.AllTenants() {
				all = slices.AppendSeq(all, t.Blocks())
			}
			return all
		}, func(b *model.Block) any { return fmt.Sprint(b.Tenant, b.BlockKey) }),
	kindOf("address lists", "Tenant Version", func(_ *store.View, l *model.AddressList) any {
		return []any{model.ChangesOfLists([]model.Diff[model.AddressList]{{After: l}}), l.Entries}
	}, (*store.View).AllLists, func(l *model.AddressList) any { return l.ID }),
	kindOf("floating addresses", "Tenant Taken Attached Detached Doubted", func(_ *store.View, f *model.Floating) any { return []any{f.Addr, f.Returns} },
		func(s *store.View) []*model.Floating { return s.AllFloating() }, func(f *model.Floating) any { return f.Addr }),
	kindOf("tenants", "Created DefaultGroup GroupsVersion PolicyVersion Lifted ResumedAt ForgottenFailure PowerSweep Usage LastRanged",
		func(_ *store.View, t *model.Tenant) any {
			return []any{t.ID, t.Name, t.Values(), t.Quarantines, t.Ranges}
		},
		func(s *store.View) []*model.Tenant {
			return each(s.AllTenants(), func(t *store.TenantEntry) *model.Tenant { return &t.Tenant })
		}, func(t *model.Tenant) any { return t.ID }),
	kindOf("hosts", "Enrolled CertificateEnds FormerKeys Reassigned Live LostAt Release Faults CutOff UnboundAt DetachedAt FloatingAt Darkening Maintenances Drained Heard Used VMs Kind Store ReservedMiB KeptDisks JoinsFrom Exposed Sheltered Unreported Resolvers",
		func(_ *store.View, h *model.Host) any { return []any{h.ID, h.Name, h.Values()} },
		func(s *store.View) []*model.Host {
			return each(s.AllHosts(), func(h *store.HostEntry) *model.Host { return &h.Host })
		}, func(h *model.Host) any { return h.ID }),
	kindOf("tokens", "Maker Tenant Hash Created", func(_ *store.View, t *model.Token) any { return []any{t.ID, t.Name, t.Values(nil)} },
		func(s *store.View) []*model.Token { return s.AllTokens() }, func(t *model.Token) any { return t.ID }),
	kindOf("images", "DiskMiB FileMiB",
		func(_ *store.View, i *model.Image) any {
			served := *i
			served.URL = fmt.Sprintf("https://%x", i.URL) // only the server shows
			return []any{i.Name, served.Values()}
		},
		func(s *store.View) []*model.Image { return s.AllImages() }, func(i *model.Image) any { return i.Name }),
	kindOf("snapshots", "Tenant Created Groups Disk SizeMiB Series Parent Epoch Version Stored Host Problem Signs Suspect MaybeLost Presence Damaged Writing Scheduled",
		func(_ *store.View, s *model.DiskSnapshot) any { return []any{s.ID, s.Name, s.State, s.VM, s.VMName} },
		func(s *store.View) []*model.DiskSnapshot { return s.AllSnapshots() }, func(s *model.DiskSnapshot) any { return s.ID }),
	kindOf("Repository", "Repository Marked Marker Shared Missed", func(_ *store.View, r *model.Repository) any { return r.Values() },
		func(s *store.View) []*model.Repository { return []*model.Repository{new(s.Repository())} }, func(*model.Repository) any { return "snapshots" }),
	kindOf("DefaultLimits", "", func(_ *store.View, l *vm.Limits) any { return model.Values{}.Limits(*l) },
		func(s *store.View) []*vm.Limits { return []*vm.Limits{new(s.OperatorLimits())} }, func(*vm.Limits) any { return "default" }),
	kindOf("DefaultQuotas", "", func(_ *store.View, q *model.Quotas) any { return (&model.Tenant{Quotas: *q}).Values() },
		func(s *store.View) []*model.Quotas { return []*model.Quotas{new(s.DefaultQuotas())} }, func(*model.Quotas) any { return "default" }),
	kindOf("APICertificate", "Chain Key NotBefore", func(_ *store.View, c *model.APICertificate) any { return c.Values() },
		func(s *store.View) []*model.APICertificate {
			return slices.DeleteFunc([]*model.APICertificate{s.APICertificate()}, func(c *model.APICertificate) bool { return c == nil })
		}, func(*model.APICertificate) any { return "api" }),
	kindOf("Controllers", "Node", func(_ *store.View, c *model.Controller) any { return []any{c.Name, c.Values()} },
		(*store.View).Controllers, func(c *model.Controller) any { return c.Name }),
	kindOf("Network", "ClosesPools Since", func(_ *store.View, n *model.OutsideNetwork) any { return []any{n.Prefix, n.Values()} },
		func(s *store.View) []*model.OutsideNetwork {
			return each(s.OutsideNetworks(), func(n model.OutsideNetwork) *model.OutsideNetwork { return &n })
		},
		func(n *model.OutsideNetwork) any { return n.Prefix }),
	kindOf("Pools", "Added Issued Released", func(_ *store.View, p *model.Pool) any { return []any{p.Prefix, p.Floating} },
		func(s *store.View) []*model.Pool {
			return each(s.Pools(), func(p model.Pool) *model.Pool { return &p })
		}, func(p *model.Pool) any { return p.Prefix }),
}

func TestEveryKindOfStoredRecordIsHeldToTheTrail(t *testing.T) {
	noEffects := []string{
		"settings", "disks", "chores", "schedules", "spent identities", "retired secrets", "followers", "awaited records", "operations", "debts",
		"domains", // Each shows in the rules that have it.
		"Issued", "FormerEpochs", "Freed", "FormerPools", "Clock", "ControllersChanged", "RemovedImages", "UnsettledAt", "ServedSince", "IdentitiesForgotten", "ForgetsIdentities", "ForgottenFailure",
	}
	settings := each(fingerprint.Fields(reflect.TypeFor[model.Settings]()), func(f fingerprint.Field) string { return f.Name })
	for _, stored := range append(each(store.Kinds, store.Kind.Name), settings...) {
		if !slices.Contains(noEffects, stored) && !slices.ContainsFunc(shownKinds, func(k shownKind) bool { return k.part == stored }) {
			t.Errorf("a snapshot's %s are in neither shownKinds nor noEffects", stored)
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
				shows = !reflect.DeepEqual(kind.show(s.View, record.Interface()), kind.show(s.View, kind.zero))
			}
			if !shows && !slices.Contains(strings.Fields(kind.quiet), top) {
				t.Errorf("the trail does not show %s (%s) of a %s: add it in model/record_values.go or, if it is bookkeeping, to shownKinds",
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
func watchTrail(t testing.TB, s *Live, c *apply.Command) func([]model.Record) {
	if _, isTest := t.(*testing.T); !isTest {
		return func([]model.Record) {}
	}
	small := func() bool {
		return s.VMCount()+s.Counts().Rules+s.Counts().Groups+lenOf(s.View, "tokens")+s.HostCount()+s.TenantCount() <= 100 &&
			!slices.ContainsFunc(s.AllTenants(), func(t *store.TenantEntry) bool { return t.Usage.Blocks+t.Usage.OperatorBlocks > 100 })
	}
	var before *store.View
	if small() {
		before = s.Freeze()
	}
	return func(records []model.Record) {
		t.Helper()
		entries := slices.DeleteFunc(slices.Clone(records), func(r model.Record) bool { return !r.IsEntry() })
		if len(entries) > 0 {
			noteRecorded(c)
		}
		if before != nil && small() {
			checkTrail(t, before, s.View, entries)
		}
	}
}

func checkTrail(t testing.TB, before, after *store.View, entries []model.Record) {
	t.Helper()
	for _, kind := range shownKinds {
		was, now := kind.all(before), kind.all(after)
		for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(now)) {
			if was[key] == now[key] || was[key] != nil && now[key] != nil && sameInTrail(kind, after, was[key], now[key]) {
				continue
			}
			if !slices.ContainsFunc(entries, func(r model.Record) bool { return mentions(&r, key) }) {
				t.Fatalf("the command altered %s of the %s, from %+v to %+v, and the trail has only %+v", key, kind.part, was[key], now[key], entries)
			}
		}
	}
}

// sameInTrail shows both records against one state, since a group's new name is no change of its members.
func sameInTrail(kind shownKind, s *store.View, was, now any) bool {
	if v, isVM := now.(*model.VM); isVM {
		before, measured := was.(*model.VM), *v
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

func mentions(r *model.Record, key string) bool {
	if t, isTenant := id.ParseTenant(key); isTenant && (r.Cut != nil || r.Ranges != nil) && r.Tenant == t {
		return true
	}
	return strings.Contains(fmt.Sprint(r.What, r.Taken, r.Released, r.Forsaken, r.Objects, each(r.Groups, func(g model.GroupChange) id.Group { return g.ID }),
		each(r.Lists, func(l model.ListChange) id.Group { return l.ID }),
		each(r.VMs, func(v model.VMChange) []any {
			if was, now := cmp.Or(v.Before, new(model.VMFacts)).Floating, cmp.Or(v.After, new(model.VMFacts)).Floating; was != now {
				return []any{v.ID, was, now}
			}
			return []any{v.ID}
		}), each(r.Blocks, func(b model.BlockChange) string { return fmt.Sprint(r.Tenant, b.Key()) })), key)
}

var recordedKinds sync.Map // by the name of the field of Command or Edit

func noteRecorded(c *apply.Command) {
	requests := []any{c}
	if c.Change != nil {
		requests = append(requests, each(c.Change.Edits[:min(len(c.Change.Edits), 20)], func(e change.Edit) any { return &e })...)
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
	const noEffects = "BeginChores FormerEpochs SentAfter IfTaken IfQuarantine Settle Note"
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
	for _, request := range []reflect.Type{reflect.TypeFor[apply.Command](), reflect.TypeFor[change.Edit]()} {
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
	revoke := f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: f.hostIDs[0]}})
	f.Live = reload(t, f.Live)
	equal(t, "it waits", revoke.Records[0].WaitsForVMs && f.AwaitsVMs(id.Fleet, revoke.Version), true)
	loss := f.lose(f.hostIDs[0])
	equal(t, "the loss completes it", slices.ContainsFunc(loss.Records, func(r model.Record) bool { return r.Completes == revoke.Version }), true)
	equal(t, "it waits", f.AwaitsVMs(id.Fleet, revoke.Version), false)
}
