package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// A field that pack left out would be missing from both sides of every comparison of snapshots.
func TestPackingKeepsEveryField(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		testPacking(t, r, (*VM).pack, func(*VM) {})
		testPacking(t, r, (*Group).pack, func(*Group) {})
		testPacking(t, r, (*seenRequest).pack, func(*seenRequest) {})
		testPacking(t, r, (*receipt).pack, func(r *receipt) { r.Version = 0 })
		testPacking(t, r, (*Command).pack, keepPacked)
	}
}

// keepPacked clears what sends a command to CBOR. It leaves both a change and advances, which pack takes.
func keepPacked(c *Command) {
	*c = Command{
		Request: c.Request, At: c.At, Actor: c.Actor, IdempotencyKey: c.IdempotencyKey, Digest: c.Digest, SentAfter: c.SentAfter,
		Change: c.Change, Rollout: &rollout.Command{Advances: c.Rollout.Advances},
	}
	c.Change.IgnoreMembers = false
	for i, e := range c.Change.Edits {
		e.AddRule.KeepDescription, e.AddMember.IfGroup, e.RemoveMember.IfGroup = false, 0, 0
		e.AddRule.KeepExpiry, e.AddRule.Rule.Term, e.RemoveRule.Rule.Term = false, Term{}, Term{}
		c.Change.Edits[i] = Edit{IfVersion: e.IfVersion, AddRule: e.AddRule, RemoveRule: e.RemoveRule, AddMember: e.AddMember, RemoveMember: e.RemoveMember}
	}
}

func TestOnlyWhatPackKeepsIsPacked(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	change := func() *Command { return &Command{Change: &Change{Edits: []Edit{addRule("g", allowAll)}}} }
	advance := func() *Command { return &Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: 1}}}} }
	for _, place := range []func() (*Command, any){
		func() (*Command, any) { c := change(); return c, c },
		func() (*Command, any) { c := change(); return c, &c.Change.Edits[0] },
		func() (*Command, any) { c := advance(); return c, c.Rollout },
	} {
		plain, part := place()
		equal(t, "format", plain.Encode()[0], packedCommand)
		for i := range reflect.TypeOf(part).Elem().NumField() {
			c, part := place()
			fill(r, reflect.ValueOf(part).Elem().Field(i))
			if got := must(Decode(c.Encode())); !reflect.DeepEqual(got, c) {
				t.Errorf("field %d of %T is lost", i, part)
			}
		}
	}
}

func testPacking[T any](t *testing.T, r *rand.Rand, pack func(*T, *packer), clearUnpacked func(*T)) {
	var want, got T
	fill(r, reflect.ValueOf(&want).Elem())
	clearUnpacked(&want)
	var out packer
	pack(&want, &out)
	in := unpacker(out.bytes)
	pack(&got, in)
	if in.damaged || len(in.bytes) > 0 || !reflect.DeepEqual(got, want) {
		t.Fatalf("packed %+v, and unpacked %+v", want, got)
	}
	for n := range out.bytes {
		short := unpacker(out.bytes[:n])
		pack(new(T), short)
		equal(t, "a record cut short is damaged", short.damaged, true)
	}
}

// fill sets every exported field at random.
func fill(r *rand.Rand, v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case v.Type() == reflect.TypeFor[revision.Number]():
		v.SetUint(uint64(revision.Current))
	case v.CanInt():
		v.SetInt(int64(r.Uint64()))
	case v.CanUint():
		v.SetUint(r.Uint64())
	case kind == reflect.Bool:
		v.SetBool(r.IntN(2) == 0)
	case kind == reflect.String:
		v.SetString(fmt.Sprint(r.Uint64()))
	case kind == reflect.Map:
		v.Set(reflect.ValueOf(map[string]string{"a": "", fmt.Sprint(r.Uint64()): "b"}))
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(r, v.Elem())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(r, v.Field(i))
		}
	default:
		if kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			fill(r, v.Index(i))
		}
	}
}

func TestDamagedSnapshotsAreRefused(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"))
	good := snapshot(t, f.State)
	for i := range good {
		if _, err := Load(bytes.NewReader(good[:i])); err == nil {
			t.Fatalf("loaded the first %d of %d bytes", i, len(good))
		}
		bad := bytes.Clone(good)
		bad[i] ^= 0x10
		if _, err := Load(bytes.NewReader(bad)); err == nil {
			t.Fatalf("loaded with byte %d changed", i)
		}
	}
}

func TestUnknownCommandsAreNotSkipped(t *testing.T) {
	for _, data := range [][]byte{nil, {stampedCommand + 1, 0xa0}, {stampedCommand, 0xa0}, {packedCommand, 0xa0}, {cborCommand, 0xa1, 0x18, 99, 0xa0}} {
		if _, err := Decode(data); err == nil {
			t.Errorf("decoded %x", data)
		}
	}
}

func TestEmptyValuesSurviveEncoding(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(Edit{CreateVM: &CreateVM{Name: "a", Labels: map[string]string{"k": "v"}}})
	f.change(Edit{UpdateVM: &UpdateVM{VM: VMRef{Name: "a"}, Labels: new(map[string]string(nil)), Groups: new([]GroupRef(nil))}})
	equal(t, "labels and groups left", len(f.vm("a").Labels)+len(f.vm("a").Groups), 0)
}

func TestIdsDoNotRepeat(t *testing.T) {
	s, seen := newFixture(t, 0, "10.0.0.0/24").State, map[uint32]bool{}
	var counter uint64
	for range 1<<12 - 2 {
		next := issue(s, &counter, 12, func(uint32) bool { return false })
		equal(t, "new and in range", !seen[next] && next > 0 && next < 1<<12, true)
		seen[next] = true
	}
}
