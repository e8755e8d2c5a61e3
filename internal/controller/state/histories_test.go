package state

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fieldtest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var historySeeds = flag.Uint64("history-seeds", 8, "how many random histories to save and load after every command")

// kindsOf lists the fields that say what a command or an edit does: the first one named, and all after it.
func kindsOf[T any](first string) []reflect.StructField {
	fields := slices.Collect(reflect.TypeFor[T]().Fields())
	return fields[slices.IndexFunc(fields, func(f reflect.StructField) bool { return f.Name == first }):]
}

var commandKinds, editKinds = kindsOf[apply.Command]("Revision"), kindsOf[change.Edit]("Unseen")[1:]

// anyCommands adds to randomCommands those of every kind, filled in by reflection, so that a new kind is drawn with no further work.
type anyCommands struct {
	*randomCommands
	// The edits of one command mostly meet in one VM.
	owner id.Tenant
	vm    string
}

func (r *anyCommands) next() (c apply.Command) {
	r.owner, r.vm = pick(r.Rand, r.TenantsByName()), r.name("v")
	if v := pick(r.Rand, slices.Collect(r.AllVMs())); v != nil && r.IntN(5) > 0 {
		r.owner, r.vm = v.Tenant, v.Name
	}
	switch n, h := r.IntN(60), r.HostEntry(r.host()); {
	case r.Ledger().Held() && n < 20:
		c.Rollout = &rollout.Command{Resume: true}
	case n >= 24 || r.HostCount() < 3:
		c = r.randomCommands.next()
	case n < 10:
		c.Change = &change.Change{Tenant: r.owner, Edits: make([]change.Edit, 1+r.IntN(2)*r.IntN(3))}
		for i := range c.Change.Edits {
			r.fillOne(&c.Change.Edits[i], editKinds)
			c.Change.Edits[i].Force = r.IntN(9) == 0
		}
	case n < 15 && h.Revoked:
		c.EnrolHost = &apply.EnrolHost{Name: h.Name, Capacity: h.Capacity, Key: model.HashToken(fmt.Sprint(r.now)), Store: h.Store.ID}
	case n < 15:
		c.Rollout = &rollout.Command{Join: &rollout.Join{Host: h.ID, After: r.Ledger().Host(h.ID).Latest, Token: max(1, r.Ledger().Host(h.ID).Token)}}
	default:
		r.fillOne(&c, commandKinds)
	}
	return c
}

func (r *anyCommands) fillOne(union any, kinds []reflect.StructField) {
	kind := pick(r.Rand, kinds)
	r.fill(reflect.ValueOf(union).Elem().FieldByIndex(kind.Index), kind.Name)
}

// likely returns a value that the state has or would accept, for the types of which a random one would be refused.
func (r *anyCommands) likely(of any) any {
	t := r.TenantOrNone(r.owner)
	switch of.(type) {
	case id.Tenant:
		return r.owner
	case id.Host:
		return r.host()
	case id.Disk:
		return pick(r.Rand, r.diskIDs())
	case id.Group:
		return pick(r.Rand, t.GroupNames().IDs())
	case id.VM:
		return pick(r.Rand, t.VMNames().IDs())
	case id.Version:
		return id.Version(0)
	case id.Epoch:
		return r.Ledger().Epoch() + id.Epoch(r.IntN(2))
	case revision.Number:
		return revision.Current
	case model.TokenID:
		return pick(r.Rand, slices.DeleteFunc(each(r.AllTokens(), func(t *model.Token) model.TokenID { return t.ID }), func(t model.TokenID) bool { return t == r.operator }))
	case apply.Suspend:
		return apply.Suspend{Spared: model.HashToken("operator")}
	case model.VMRef:
		return model.VMRef{Name: r.vm}
	case model.GroupRef:
		return named(r.groupName(r.owner))
	case model.SnapshotRef:
		return model.SnapshotRef{Name: r.name("s")}
	case change.ImportDisk:
		imported := pick(r.Rand, []change.ImportDisk{{Upload: 1, Host: r.host(), SizeMiB: 100}, {Kept: pick(r.Rand, r.diskIDs())}, {Snapshot: model.SnapshotRef{Name: r.name("s")}}})
		imported.VM.Name = r.vm
		return imported
	case model.RuleSpec:
		return r.rule(r.owner)
	case change.BlockList:
		return *r.blocks()
	case model.Quotas:
		return model.DefaultQuotas()
	case vm.Location:
		return bucket
	case model.Time:
		return r.now + model.Time(r.IntN(500))
	case time.Duration:
		return time.Duration(r.IntN(3)) * 100 * time.Millisecond
	case model.Role:
		return pick(r.Rand, []model.Role{model.RoleTenant, model.RoleOperator})
	case model.Size:
		return model.Size{CPUs: 1 + r.IntN(3), MemoryMiB: 128 << r.IntN(3)}
	case [32]byte:
		return model.HashToken(r.name("s"))
	case policy.Addr:
		return pick(r.Rand, append(t.FloatingAddrs(), prefix(r.name("10.1.0.")+"/32").Addr, prefix(r.name("198.51.100.")+"/32").Addr))
	case policy.Prefix:
		return prefix(r.name(pick(r.Rand, []string{"10.1.0.", "203.0.113."})) + "/32")
	}
	return nil
}

func (r *anyCommands) fill(v reflect.Value, name string) {
	switch likely, kind := r.likely(v.Interface()), v.Kind(); {
	case likely != nil:
		v.Set(reflect.ValueOf(likely))
	case kind == reflect.Bool:
		v.SetBool(r.IntN(2) == 0)
	case kind == reflect.String && name == "Image":
		v.SetString(debian.Name)
	case kind == reflect.String:
		v.SetString(r.name("v"))
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		r.fill(v.Elem(), name)
	case kind == reflect.Map:
		key, item := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		r.fill(key, name)
		r.fill(item, name)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, item)
	case kind == reflect.Slice, kind == reflect.Array:
		if kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), r.IntN(3), 2))
		}
		for i := range v.Len() {
			r.fill(v.Index(i), name)
		}
	case kind == reflect.Struct:
		for f, value := range v.Fields() {
			if f.IsExported() && (!strings.Contains(f.Tag.Get("cbor"), "omit") || r.IntN(3) == 0) {
				r.fill(value, f.Name)
			}
		}
	default:
		v.Set(reflect.ValueOf(r.IntN(4) * (1 + 149*model.CountTrue(strings.Contains(name, "MiB")))).Convert(v.Type()))
	}
}

func kindsIn(c *apply.Command) (names []string) {
	add := func(union any, kinds []reflect.StructField) {
		for _, kind := range kinds {
			if !reflect.ValueOf(union).Elem().FieldByIndex(kind.Index).IsZero() {
				names = append(names, kind.Name)
			}
		}
	}
	add(c, commandKinds)
	for i := 0; c.Change != nil && i < len(c.Change.Edits); i++ {
		add(&c.Change.Edits[i], editKinds)
	}
	return names
}

func TestASaveAndLoadAfterAnyCommandChangesNothing(t *testing.T) {
	var drawn sync.Map
	t.Cleanup(func() {
		for _, kind := range slices.Concat(commandKinds, editKinds) {
			if _, was := drawn.Load(kind.Name); !was && !t.Failed() {
				t.Errorf("no history has a valid %s: see anyCommands.likely", kind.Name)
			}
		}
	})
	for seed := range *historySeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := &anyCommands{randomCommands: &randomCommands{fixture: newFixture(t, 3, "10.0.0.0/28"), Rand: rand.New(rand.NewPCG(seed, 1)), lists: seed%2 == 1}}
			if seed%4 > 0 {
				r.addGuests()
			}
			for step := range 1000 {
				c := r.next()
				r.now++
				c.At, c.Actor = r.now, r.operator
				if refusal := applyWithTwin(t, r.Live, c.Encode(), step%10 == 0 || c.RemoveHost != nil || c.DeleteTenant != nil); refusal == nil || refusal.Code != model.CodeInvalid {
					for _, kind := range kindsIn(&c) {
						drawn.Store(kind, true)
					}
				}
			}
		})
	}
}

// applyWithTwin gives a command to a state that has never been loaded, and to one that has just been.
func applyWithTwin(t *testing.T, s *Live, command []byte, thorough bool) *model.Error {
	defer func() {
		if cause := recover(); cause != nil {
			t.Errorf("%v\n%s", cause, debug.Stack())
		}
		if t.Failed() {
			t.Fatalf("at version %d, with %v: %s", s.Ledger().Version(), kindsIn(must(apply.Decode(command))), must(cbor.Diagnose(model.Marshal(must(apply.Decode(command))))))
		}
	}()
	same := func(what string, live, loaded any) {
		if !reflect.DeepEqual(live, loaded) { // which is quicker, but tells an empty list from none
			equal(t, what, fieldtest.Diff(live, loaded), "")
		}
	}
	twin, before := reload(t, s), s.Freeze()
	was := before.Fingerprint()
	result := s.Apply(must(apply.Decode(command)))
	equal(t, "the fingerprint of a state that was frozen before", before.Fingerprint(), was)
	same("the difference in results", result, twin.Apply(must(apply.Decode(command))))
	equal(t, "the running hash", twin.Results(), s.Results())
	equal(t, "the fingerprint that controllers compare", twin.Freeze().Fingerprint(), s.Fingerprint())
	for _, h := range s.HostsByName() {
		same("the difference in a host's orders", s.Assignment(h), twin.Assignment(h))
		if parts := slices.DeleteFunc(slices.Clone(result.Amended), func(part model.Amended) bool { return part.Host != h }); before.Ledger().Epoch() == s.Ledger().Epoch() {
			told := before.Assignment(h)
			told.Amend(new(s.Amendment(h, parts)))
			same("what a host lacks after its amendment", told, s.Assignment(h))
		}
	}
	if thorough {
		live := contentsOf(s)
		equal(t, "the differences in memory", strings.Join(live.differences(contentsOf(twin)), "\n"), "")
		equal(t, "ids that name nothing", strings.Join(live.dangling(s), " "), "")
		checkIndexes(t, s)
	}
	return result.Err
}

// Until a change is stored, the disk that its move stages has an id which a stray one may have too.
func TestAnImportAfterAMoveInOneChangeIsRefused(t *testing.T) {
	f := snapshotFixture(t)
	f.must(apply.Command{DiskReports: []model.DiskReport{{Host: f.hostIDs[0], Status: vm.DiskStatus{ID: store.UnnamedDisk, Condition: vm.DiskPresent, Stray: true}}}})
	f.refused(f.edits(moveTo("db", 0), change.Edit{ImportDisk: &change.ImportDisk{VM: model.VMRef{Name: "db"}, Upload: 1}}), model.CodeConflict, "being moved")
}

func (r *anyCommands) diskIDs() []id.Disk {
	return each(r.AllDisks(), func(d *model.Disk) id.Disk { return d.ID })
}
