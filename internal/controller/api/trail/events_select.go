package trail

import (
	"cmp"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

var (
	changesBegin, vmsBegin, detailsBegin = []byte(`,"changes":[`), []byte(`,"vms":[`), []byte(`,"details":[`)
	comma, listEnd, objectEnd, lineEnd   = []byte(","), []byte("]"), []byte("}"), []byte("}\n")
)

// pieces are parts of an eventText, to be sent one after another.
type pieces [][]byte

// A pick is what a reader is shown of one line, beside its outcomes. Its lists are joined by commas.
type pick struct {
	line         int
	changes, vms pieces
	hosts        []byte
}

func (p *pieces) addItem(item []byte) {
	if len(*p) > 0 {
		*p = append(*p, comma)
	}
	*p = append(*p, item)
}

func (p *pieces) addList(begin []byte, items pieces) {
	if len(items) > 0 {
		*p = append(append(append(*p, begin), items...), listEnd)
	}
}

func (p *pick) addChange(c *changeText, details []byte) {
	p.changes.addItem(c.opening)
	if len(details) > 0 {
		p.changes = append(p.changes, detailsBegin, details[:len(details)-len(comma)], listEnd)
	}
	p.changes = append(p.changes, objectEnd)
}

// firstAfter gives the first line with a later version.
func (t *eventText) firstAfter(v id.Version) int {
	return sort.Search(len(t.lines), func(i int) bool { return t.lines[i].version > v })
}

// all is every event after a version.
func (t *eventText) all(after id.Version) pieces {
	first := t.firstAfter(after)
	picks := make([]pick, len(t.lines)-first)
	for i := range picks {
		l := &t.lines[first+i]
		picks[i] = pick{line: first + i, hosts: l.hosts}
		for _, v := range l.vms {
			picks[i].vms.addItem(v)
		}
	}
	for _, c := range t.changes {
		if c.line >= first {
			picks[c.line-first].addChange(c.text(), c.text().details)
		}
	}
	return t.assemble(first, slices.DeleteFunc(picks, func(p pick) bool { return p.changes == nil && p.vms == nil && p.hosts == nil }))
}

// matching is those events as a filter shows them. Its work goes by what the filter matches, and not by the size of the text.
func (t *eventText) matching(f *filter, after id.Version) pieces {
	first, index := t.firstAfter(after), t.index()
	var picks []pick
	at := func(line int) *pick {
		i, found := slices.BinarySearchFunc(picks, line, func(p pick, line int) int { return cmp.Compare(p.line, line) })
		if !found {
			picks = slices.Insert(picks, i, pick{line: line})
		}
		return &picks[i]
	}
	for _, i := range index.changes[f.keys[0]] {
		lacks := func(k history.Key) bool { _, has := slices.BinarySearch(index.changes[k], i); return !has }
		if c := t.changes[i]; c.line >= first && !slices.ContainsFunc(f.keys[1:], lacks) {
			if details := t.detailsOf(c.text(), f.want); len(details) > 0 || !f.needsDetail() {
				at(c.line).addChange(c.text(), details)
			}
		}
	}
	for _, s := range index.states[f.want.vm] {
		if s.line >= first {
			at(s.line).vms.addItem(t.lines[s.line].vms[s.vm])
		}
	}
	return t.assemble(first, picks)
}

// detailsOf joins the details that a filter wants. Readers that want the same share the result.
func (t *eventText) detailsOf(c *changeText, want subject) []byte {
	if want == (subject{}) {
		return c.details
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	joined, known := c.selected[want]
	if known {
		return joined
	}
	for _, i := range c.about()[cmp.Or(string(want.vm), want.address, string(want.group))] {
		if want.covers(c.subjects[i]) {
			joined = append(joined, c.details[c.bounds[i]:c.bounds[i+1]]...)
		}
	}
	if joined != nil {
		c.selected[want] = joined
		t.Grow(cap(joined))
	}
	return joined
}

// assemble gives the lines from first on: those that have picks, in order, and the outcomes of the others.
func (t *eventText) assemble(first int, picks []pick) (out pieces) {
	addBare := func(until int) {
		from, to := t.bareFrom(first), t.bareFrom(until)
		if from < to {
			out = append(out, t.bare[from:to])
		}
	}
	for _, p := range picks {
		addBare(p.line)
		l := &t.lines[p.line]
		out = append(out, l.opening)
		out.addList(changesBegin, p.changes)
		out = append(out, l.outcomes)
		out.addList(vmsBegin, p.vms)
		out, first = append(out, p.hosts, lineEnd), p.line+1
	}
	addBare(len(t.lines))
	return out
}

func (t *eventText) bareFrom(line int) int {
	if line == len(t.lines) {
		return len(t.bare)
	}
	return t.lines[line].bareFrom
}
