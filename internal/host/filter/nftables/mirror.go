package nftables

import (
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
)

// mirror holds the elements that the kernel has, and those that it should have
// next. Only the difference is sent, so callers may delete and put back freely.
type mirror struct {
	held      [setCount]map[key]value // for all sets but those of the two below
	staged    map[key]change
	directory directory
	services  serviceTable
	// unknown says that the large sets hold what an earlier agent left, which a Reset replaces.
	unknown bool
}

type change struct {
	value   value
	present bool
}

func newMirror() *mirror {
	m := &mirror{staged: map[key]change{}, directory: newDirectory(), services: newServiceTable()}
	for set := range m.held {
		m.held[set] = map[key]value{}
	}
	return m
}

func (m *mirror) put(k key, v value)               { m.staged[k] = change{v, true} }
func (m *mirror) delete(k key)                     { m.staged[k] = change{} }
func (m *mirror) set(k key, v value, present bool) { m.staged[k] = change{v, present} }

// clear deletes all that the kernel has in some sets.
func (m *mirror) clear(from, to setID) {
	for _, held := range m.held[from : to+1] {
		for k := range held {
			m.delete(k)
		}
	}
}

type element struct {
	key
	value value
}

// difference is what a transaction does to the sets. Sorted by set, it takes few messages.
type difference struct{ gone, come [setCount][]element }

func (d *difference) note(k key, was, is change) {
	if was.present == is.present && (!is.present || was.value == is.value) {
		return
	}
	if was.present {
		d.gone[k.set] = append(d.gone[k.set], element{key: k})
	}
	if is.present {
		d.come[k.set] = append(d.come[k.set], element{k, is.value})
	}
}

// flush adds the staged changes to a batch, and takes them for made. It reports whether there were any.
func (m *mirror) flush(b *nft.Batch) (changed bool) {
	if len(m.staged)+len(m.directory.staged)+len(m.services.staged) == 0 {
		return false
	}
	var d difference
	m.directory.flush(&d)
	m.services.flush(&d)
	for k, is := range m.staged {
		held := m.held[k.set]
		v, present := held[k]
		if d.note(k, change{v, present}, is); is.present {
			held[k] = is.value
		} else {
			delete(held, k)
		}
	}
	m.staged = map[key]change{} // A map that has once been large stays slow to walk.

	for id, set := range sets {
		for i := range d.gone[id] {
			b.Delete(table, set, d.gone[id][i].data())
		}
		for i := range d.come[id] {
			e := &d.come[id][i]
			b.Put(table, set, nft.Element{Key: e.data(), Value: e.value[:set.Value.Size]})
		}
		changed = changed || len(d.gone[id])+len(d.come[id]) > 0
	}
	return changed
}

// forget starts a batch by emptying the sets that are unknown, and reports whether any are.
func (m *mirror) forget(b *nft.Batch) (changed bool) {
	for id, set := range sets {
		if m.unknown && setID(id).large() {
			b.Flush(table, set)
		}
	}
	changed, m.unknown = m.unknown, false
	return changed
}

// readMirror lists the small sets.
func readMirror(c *nft.Conn) (*mirror, error) {
	m := newMirror()
	m.unknown = true
	for id, set := range sets {
		if setID(id).large() {
			continue
		}
		elements, err := c.Elements(table, set)
		if err != nil {
			return nil, err
		}
		for _, e := range elements {
			var v value
			copy(v[:], e.Value)
			m.held[id][setID(id).key().field(e.Key...)] = v
		}
	}
	return m, nil
}

// spotCheck looks for one element of each set, which finds any that has been flushed.
func (m *mirror) spotCheck(c *nft.Conn) error {
	keys := append(m.directory.sample(), m.services.sample()...)
	for _, held := range m.held {
		for k := range held {
			keys = append(keys, k)
			break
		}
	}
	for _, k := range keys {
		if err := c.Has(table, sets[k.set], k.data()); err != nil {
			return err
		}
	}
	return nil
}
