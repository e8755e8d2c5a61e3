package policy

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// An image is a window as hosts are sent it. Most of a large tenant is VMs that do not change within the window, so the image
// has those as the table packs them, and in the table's order. A host copies them in one pass, and looks nothing up.
// Everything else follows as Encode writes it, but for the ingress rules at the floor, of which each host is sent only its own.
// Images are never stored, so their layout may change with the table's.
//
//	the number of aliases, and the group of each, or zero if it is free
//	the number of packed VMs, and the address and the packedVM of each
//	ops

const imageVMSize = 20

// Image is a window, ready for any of its hosts. Nothing changes it.
type Image struct {
	// Shared is the same for all hosts, and Pending is how many of its bytes are changes above the floor.
	Shared  []byte
	Pending int
	ingress
}

// Image returns the window as an image.
func (t *Table) Image() (image Image) {
	b := make([]byte, 0, 8+4*len(t.aliased.items)+imageVMSize*t.Len())
	b = le.AppendUint32(b, uint32(len(t.aliased.items)))
	for i, name := range t.aliased.items {
		if int(t.groups.Get(name).alias) != i+1 {
			name = 0
		}
		b = le.AppendUint32(b, uint32(name))
	}
	countAt := len(b)
	b = le.AppendUint32(b, 0)
	var others []Addr
	var buf [packedGroups]id.Group
	members := 0
	for a, p := range t.vms.All() {
		if p.alias(0) <= lastAlias {
			members += len(t.unpack(a, p, &buf).Groups)
		}
	}
	image.members = make([]uint64, 0, members)
	for a, p := range t.vms.All() {
		if p.alias(0) > lastAlias {
			others = append(others, a)
			for _, s := range t.Spans(a) {
				image.addMember(s.VM)
			}
			continue
		}
		image.addMember(t.unpack(a, p, &buf))
		b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, uint32(a)), uint32(p.host)), p.idLow)
		b = le.AppendUint64(b, p.bits())
	}
	le.PutUint32(b[countAt:], uint32(t.Len()-len(others)))
	facts := image.takeRules(t.appendFacts(make([]byte, 0, t.ruleBytes()), others))
	image.Shared, image.Pending = slices.Concat(b, facts), len(After(facts, 0))
	return image
}

// LoadImage builds one host's table from an image's Shared, its IngressFor the host, and the changes that follow. An empty image has no facts.
func LoadImage(image, ingress []byte, host id.Host, changes []byte, floor id.Version) (*Table, error) {
	aliases, rest, aliasesOK := cutCounted(image, 4)
	vms, facts, vmsOK := cutCounted(rest, imageVMSize)
	if len(image) > 0 && (!aliasesOK || !vmsOK || len(aliases) > 4*int(lastAlias)) {
		return nil, ErrMalformed
	}
	t := NewTable()
	t.loadAliases(aliases)
	local, err := t.loadVMs(vms, host)
	if err != nil {
		return nil, err
	}
	ops, err := appendForHost(slices.Clone(ingress), facts, host, local)
	if err != nil {
		return nil, err
	}
	if err := t.load(append(ops, changes...), floor); err != nil {
		return nil, err
	}
	return t, nil
}

// cutCounted splits off a count, and that many items of a size.
func cutCounted(b []byte, size int) (items, rest []byte, ok bool) {
	if len(b) < 4 || int(le.Uint32(b)) > (len(b)-4)/size {
		return nil, nil, false
	}
	end := 4 + size*int(le.Uint32(b))
	return b[4:end], b[end:], true
}

func (t *Table) loadAliases(b []byte) {
	t.groups.Reserve(len(b) / 4)
	t.aliased.items = make([]id.Group, len(b)/4)
	for i := range t.aliased.items {
		name := id.Group(le.Uint32(b[4*i:]))
		if name == 0 {
			t.aliased.free(uint32(i))
			continue
		}
		t.aliased.items[i], t.groups.At(name).alias = name, alias(i+1)
	}
	t.sweepAt = 2*t.aliased.used() + firstSweep
}

// loadVMs returns the groups that have a member on the host.
func (t *Table) loadVMs(b []byte, host id.Host) (local map[id.Group]bool, err error) {
	local = map[id.Group]bool{}
	t.vms.Reserve(len(b) / imageVMSize)
	var buf [packedGroups]id.Group
	for ; len(b) > 0; b = b[imageVMSize:] {
		p := packedVM{id.Host(le.Uint32(b[4:])), le.Uint32(b[8:]), [2]uint32{le.Uint32(b[12:]), le.Uint32(b[16:])}}
		if int(max(p.alias(0), p.alias(1), p.alias(2), p.alias(3))) > len(t.aliased.items) {
			return nil, ErrMalformed
		}
		*t.vms.At(Addr(le.Uint32(b))) = p
		if p.host != host {
			continue
		}
		for _, g := range t.unpack(0, &p, &buf).Groups {
			local[g] = true
		}
	}
	return local, nil
}
