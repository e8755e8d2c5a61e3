package apply

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// A field that pack left out would be missing from both sides of every comparison of snapshots.
func TestPackingKeepsEveryField(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		testPacking(t, r, (*receipt.SeenRequest).Pack, func(*receipt.SeenRequest) {})
		testPacking(t, r, (*receipt.Receipt).Pack, func(r *receipt.Receipt) { r.Version = 0 })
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
		e.AddRule.KeepExpiry, e.AddRule.Rule.Term, e.RemoveRule.Rule.Term = false, model.Term{}, model.Term{}
		c.Change.Edits[i] = change.Edit{IfVersion: e.IfVersion, AddRule: e.AddRule, RemoveRule: e.RemoveRule, AddMember: e.AddMember, RemoveMember: e.RemoveMember}
	}
}

func TestOnlyWhatPackKeepsIsPacked(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	change := func() *Command { return &Command{Change: &change.Change{Edits: []change.Edit{addRule("g", allowAll)}}} }
	advance := func() *Command { return &Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: 1}}}} }
	for _, place := range []func() (*Command, any){
		func() (*Command, any) { c := change(); return c, c },
		func() (*Command, any) { c := change(); return c, &c.Change.Edits[0] },
		func() (*Command, any) { c := advance(); return c, c.Rollout },
	} {
		plain, part := place()
		equal(t, "format", plain.Encode()[0], model.PackedCommand)
		for i := range reflect.TypeOf(part).Elem().NumField() {
			c, part := place()
			fill(r, reflect.ValueOf(part).Elem().Field(i))
			if got := must(Decode(c.Encode())); !reflect.DeepEqual(got, c) {
				t.Errorf("field %d of %T is lost", i, part)
			}
		}
	}
}

func testPacking[T any](t *testing.T, r *rand.Rand, pack func(*T, *model.Packer), clearUnpacked func(*T)) {
	var want, got T
	fill(r, reflect.ValueOf(&want).Elem())
	clearUnpacked(&want)
	var out model.Packer
	pack(&want, &out)
	in := model.Unpacker(out.Bytes)
	pack(&got, in)
	if in.Damaged || len(in.Bytes) > 0 || !reflect.DeepEqual(got, want) {
		t.Fatalf("packed %+v, and unpacked %+v", want, got)
	}
	for n := range out.Bytes {
		short := model.Unpacker(out.Bytes[:n])
		pack(new(T), short)
		equal(t, "a record cut short is damaged", short.Damaged, true)
	}
}

func TestUnknownCommandsAreNotSkipped(t *testing.T) {
	for _, data := range [][]byte{nil, {model.StampedCommand + 1, 0xa0}, {model.StampedCommand, 0xa0}, {model.PackedCommand, 0xa0}, {model.CBORCommand, 0xa1, 0x18, 99, 0xa0}} {
		if _, err := Decode(data); err == nil {
			t.Errorf("decoded %x", data)
		}
	}
}
