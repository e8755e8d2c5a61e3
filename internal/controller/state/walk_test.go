package state

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fieldtest"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// localFields may differ between replicas. They are scratch space, caches and layouts, whose content the walk reaches some other way or no result rests on.
var localFields = strings.Fields(`
	View.loaded View.answered Live.View Live.applier Txn.writer Txn.frozen Txn.savedAs Txn.packing fleet.openHosts TenantEntry.vmRenames TenantEntry.groupRenames
	Requests.Seen Receipts.ByKey Receipts.scratch history.Turns
	Ledger.published working.unpublished working.slots working.dateMS working.events working.scoper working.crossings working.drafted
	working.listed working.prefetcher working.windows working.rolling Host.slot Host.before
`)

// contents has every value in a state that is not zero, by its path. It is read from memory, with no encoding's help.
type contents struct {
	values map[string]any
	// ids has a field, as Type.Name, in which each id was found.
	ids map[[2]any]bool
}

func contentsOf(s *Live) contents {
	c := contents{map[string]any{}, map[[2]any]bool{}}
	c.add("", "", reflect.ValueOf(s))
	c.add("VMs", "", reflect.ValueOf(slices.Collect(s.AllVMs()))) // for the ids in them
	c.add("groups", "", reflect.ValueOf(allGroups(s.View)))
	for open := range new(s.OpenHosts()).WithRoom(store.Load{}) {
		c.add(fmt.Sprint("open host ", open.Host), "", reflect.ValueOf(open))
	}
	for _, t := range append(s.Ledger().Tenants(), id.Fleet) {
		c.add(fmt.Sprint("window of ", t), "", reflect.ValueOf([]any{s.Ledger().Floor(t), s.Ledger().Table(t).Encode(), s.Ledger().Enforced(t, s.Ledger().Version())}))
	}
	return c
}

func (c contents) add(path, field string, v reflect.Value) {
	if !v.CanAddr() {
		held := reflect.New(v.Type()).Elem()
		held.Set(v)
		v = held
	}
	v = fieldtest.Writable(v)
	switch t, kind := v.Type(), v.Kind(); {
	case v.IsZero(), kind == reflect.Func, t.PkgPath() == "sync":
	case t.PkgPath() == reflect.TypeFor[cow.Generation]().PkgPath():
		if all := v.Addr().MethodByName("All"); all.IsValid() {
			c.addItems(path, field, all.Call(nil)[0])
		}
	case kind == reflect.Pointer, kind == reflect.Interface:
		c.values[path+"*"] = true
		c.add(path, field, v.Elem())
	case (kind == reflect.Slice || kind == reflect.Array) && t.Elem() == reflect.TypeFor[byte]():
		c.add(path, field, reflect.ValueOf(string(v.Bytes())))
	case kind == reflect.Slice, kind == reflect.Array, kind == reflect.Map:
		c.addItems(path, field, v)
	case kind == reflect.Struct:
		for f, value := range v.Fields() {
			if name := t.Name() + "." + f.Name; !value.IsZero() && !slices.Contains(localFields, name) {
				c.add(path+"."+f.Name, name, value)
			}
		}
	default:
		c.values[path], c.ids[[2]any{field, v.Interface()}] = v.Interface(), true
	}
}

func (c contents) addItems(path, field string, items reflect.Value) {
	add := func(key any, item reflect.Value) {
		if b, isBytes := key.([]byte); isBytes {
			key = fmt.Sprintf("%q", b)
		}
		at := fmt.Sprintf("%s[%v]", path, key)
		c.values[at+"?"], c.ids[[2]any{field, key}] = true, true
		c.add(at, field, item)
	}
	if items.Type().CanSeq2() {
		for key, item := range items.Seq2() {
			add(key.Interface(), item)
		}
		return
	}
	for i, item := range slices.Collect(items.Seq()) {
		add(i, item)
	}
}

func (c contents) differences(other contents) (paths []string) {
	for _, side := range []contents{c, other} {
		for path := range side.values {
			if c.values[path] != other.values[path] {
				paths = append(paths, fmt.Sprintf("%s is %.60v or %.60v", path, fmt.Sprint(c.values[path]), fmt.Sprint(other.values[path])))
			}
		}
	}
	return model.SortedSet(paths)
}

// pastFields say where something came from, or wait for hosts to enforce a deletion. So they may name what is gone.
var pastFields = strings.Fields(`
	Disk.Tenant Disk.VM leftDisk.tenant leftDisk.vm Disk.Handover Note.Disk Note.Host Noting.Synced Noting.Failed Verdict.To Host.Drained Release.Tenant Failure.VM Ask.Staged
	Disk.Snapshot VM.Snapshot Verdict.On Scope.Groups Token.Parent descent.maker leavingNAT.Host vacatedNAT.Host
	DiskSnapshot.Tenant diskSnapshots.readyMiB DiskSnapshot.VM DiskSnapshot.Disk DiskSnapshot.Groups DiskSnapshot.Parent DiskSnapshot.Series
	Chore.VM KeptName.Tenant Series.Tenant Series.First SnapshotJob.ID
	tenancy.awaited tenancy.followers Awaited.Tenants Host.tenants Seat.Host Machine.Host StoredOperation.Tenant operations.debts operations.failed operations.openCount
	ConditionKey.Tenant ConditionKey.VM Debt.Tenant Debt.VM DebtKey.Tenant DebtKey.VM
`)

// dangling lists the ids that name nothing.
func (c contents) dangling(s *Live) (found []string) {
	for key := range c.ids {
		exists := true
		switch target := key[1].(type) {
		case id.Host:
			exists = s.HostEntry(target) != nil
		case id.Tenant:
			exists = target == id.Fleet || s.TenantEntry(target) != nil
		case id.VM:
			exists = s.FindVM(target) != nil
		case id.Group:
			exists = s.FindGroup(target) != nil || s.FindList(target) != nil || s.FindDomain(target) != nil
		case id.Disk:
			exists = s.Disk(target) != nil
		case id.Snapshot:
			exists = s.FindSnapshot(target) != nil
		case model.TokenID:
			exists = s.Token(target) != nil
		}
		if !exists && !slices.Contains(pastFields, key[0].(string)) {
			found = append(found, fmt.Sprint(key))
		}
	}
	return found
}

// fieldOf follows a path of fields that the store keeps to itself, for the tests of its indexes.
func fieldOf(pointer any, path string) reflect.Value {
	v := reflect.ValueOf(pointer).Elem()
	for name := range strings.SplitSeq(path, ".") {
		v = fieldtest.Writable(v.FieldByName(name))
	}
	return v.Addr()
}

func private[T any](pointer any, path string) *T { return fieldOf(pointer, path).Interface().(*T) }

func lenOf(s *store.View, container string) int {
	return fieldOf(s, container).Interface().(interface{ Len() int }).Len()
}
