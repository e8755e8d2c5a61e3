package nftables

import (
	"encoding/binary"
	"maps"

	"github.com/palisade-cloud/palisade/internal/filter/nftables/nft"
	"github.com/palisade-cloud/palisade/internal/id"
)

// part is one tenant's share of a set of the directory, or the whole of another set under id.Fleet.
type part struct {
	set    setID
	tenant id.Tenant
}

func (k *key) part() part {
	if !k.set.inDirectory() {
		return part{set: k.set}
	}
	return part{k.set, id.Tenant(binary.BigEndian.Uint32(k.bytes[:]) >> 8)}
}

// mirror holds the elements that the kernel has, and those that it should have
// next. Only the difference is sent, so callers may delete and put back freely.
type mirror struct {
	held   map[part]map[key]value
	count  int // of held elements
	staged map[key]change
}

type change struct {
	value   value
	present bool
}

func newMirror() *mirror {
	return &mirror{held: map[part]map[key]value{}, staged: map[key]change{}}
}

func (m *mirror) put(k key, v value) { m.staged[k] = change{v, true} }
func (m *mirror) delete(k key)       { m.staged[k] = change{} }

func (m *mirror) set(k key, v value, present bool) { m.staged[k] = change{v, present} }

// clear deletes all that the kernel has in these sets, or in a tenant's parts of them.
func (m *mirror) clear(tenant id.Tenant, from, to setID) {
	for set := from; set <= to; set++ {
		for k := range m.held[part{set, tenant}] {
			m.delete(k)
		}
	}
}

func (m *mirror) hold(k key, c change) {
	p := k.part()
	held := m.held[p]
	if held == nil {
		held = map[key]value{}
		m.held[p] = held
	}
	m.count -= len(held)
	if c.present {
		held[k] = c.value
	} else {
		delete(held, k)
	}
	if m.count += len(held); len(held) == 0 {
		delete(m.held, p)
	}
}

// flush adds the staged changes to a batch, and takes them for made. It reports whether there were any.
func (m *mirror) flush(b *nft.Batch) bool {
	var gone, come [setCount][]key
	changed := false
	for k, c := range m.staged {
		v, present := m.held[k.part()][k]
		if present == c.present && (!present || v == c.value) {
			continue
		}
		if changed = true; present {
			gone[k.set] = append(gone[k.set], k)
		}
		if c.present {
			come[k.set] = append(come[k.set], k)
		}
		m.hold(k, c)
	}
	for id, set := range sets {
		for i := range gone[id] {
			b.Delete(table, set, gone[id][i].data())
		}
		for i := range come[id] {
			k := &come[id][i]
			v := m.held[k.part()][*k]
			b.Put(table, set, nft.Element{Key: k.data(), Value: v[:set.Value.Size]})
		}
	}
	// A map that has once been large stays slow to walk.
	m.staged = map[key]change{}
	return changed
}

// readMirror lists what the kernel has.
func readMirror(c *nft.Conn) (*mirror, error) {
	m := newMirror()
	for id, set := range sets {
		elements, err := c.Elements(table, set)
		if err != nil {
			return nil, err
		}
		for _, e := range elements {
			var v value
			copy(v[:], e.Value)
			m.hold(setID(id).key().field(e.Key...), change{v, true})
		}
	}
	return m, nil
}

// spotCheck looks for one element of each part, which finds any set that has been flushed.
func (m *mirror) spotCheck(c *nft.Conn) error {
	for held := range maps.Values(m.held) {
		for k := range held {
			if err := c.Has(table, sets[k.set], k.data()); err != nil {
				return err
			}
			break
		}
	}
	return nil
}
