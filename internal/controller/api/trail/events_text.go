package trail

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/encoded"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func bookmark(v id.Version) []byte { return fmt.Appendf(nil, "{\"version\":%d}\n", v) }

// eventText is some records as pieces of JSON. Each piece is made once, when the first reader needs it, and readers only pick among them.
type eventText struct {
	// Shared counts the pieces, for whoever sends some.
	frame.Shared
	lines   []line
	changes []change
	// bare is the text for a reader whose filter matches nothing. It has the outcomes, which no filter hides.
	bare []byte
	// whole is the text for a reader with no filter.
	whole func() []byte
	index func() *textIndex
}

// A line is the event of one version.
type line struct {
	version id.Version
	// opening lacks the closing brace. outcomes and hosts are members that begin with a comma, or are empty.
	opening, outcomes, hosts []byte
	vms                      [][]byte
	// bareFrom is where it begins in eventText.bare.
	bareFrom int
}

type change struct {
	line   int
	record *model.Record
	text   func() *changeText
}

// changeText is a client.EventChange.
type changeText struct {
	// opening lacks the details, and the closing brace.
	opening []byte
	// details each end with a comma, and lie between two bounds.
	details  []byte
	bounds   []int
	subjects []subject
	// about lists the details by the id of their group or VM, and by their address.
	about func() map[string][]int

	mu       sync.Mutex
	selected map[subject][]byte
}

// subject is what a filter looks at in a detail.
type subject struct {
	group   client.GroupID
	vm      client.VMID
	address string
}

func subjectOf(d *client.AuditDetail) subject {
	return subject{group: d.Group, vm: d.VM, address: d.Address}
}

// textIndex has its lists in order.
type textIndex struct {
	changes map[history.Key][]int
	states  map[client.VMID][]vmState
}

type vmState struct{ line, vm int }

// describeEvents takes whole versions, in order. It leaves the sequels out for history.AnyTenant, since the files have no index of those.
func describeEvents(cal model.Calendar, records []*model.Record, tenant id.Tenant, operator bool) *eventText {
	t := new(eventText)
	var sequels client.Event
	states := map[client.VMID][]vmState{}
	for i, r := range records {
		if r.IsEntry() {
			t.changes = append(t.changes, change{len(t.lines), r, sync.OnceValue(func() *changeText { return t.describeChange(cal, r, operator) })})
		} else if tenant != history.AnyTenant {
			addSequel(&sequels, r)
		}
		if i+1 < len(records) && records[i+1].Version == r.Version {
			continue
		}
		l := line{version: r.Version, bareFrom: len(t.bare), outcomes: member("outcomes", sequels.Outcomes), hosts: member("hosts", sequels.Hosts)}
		l.opening = opening(client.Event{Version: client.Version(r.Version), At: cal.Date(r.At).Time()})
		for j, v := range sequels.VMs {
			l.vms, states[v.ID] = append(l.vms, jsonOf(v)), append(states[v.ID], vmState{len(t.lines), j})
			t.Grow(len(l.vms[j]))
		}
		if l.outcomes != nil {
			t.bare = append(append(append(t.bare, l.opening...), l.outcomes...), lineEnd...)
		}
		t.lines, sequels = append(t.lines, l), client.Event{}
	}
	t.Grow(2 * len(t.bare))
	t.whole = sync.OnceValue(func() []byte {
		text := bytes.Join(t.all(0), nil)
		t.Grow(len(text))
		return text
	})
	t.index = sync.OnceValue(func() *textIndex {
		index := &textIndex{changes: map[history.Key][]int{}, states: states}
		for i, c := range t.changes {
			history.EachKey(c.record, func(k history.Key) { index.changes[k] = appendOnce(index.changes[k], i) })
		}
		return index
	})
	return t
}

func appendOnce(list []int, i int) []int {
	if len(list) > 0 && list[len(list)-1] == i {
		return list
	}
	return append(list, i)
}

func (t *eventText) describeChange(cal model.Calendar, r *model.Record, operator bool) *changeText {
	c := client.EventChange{AuditEntry: describeRecord(cal, r, operator, func(*client.AuditDetail) bool { return true })}
	rolledOut, completed := r.At, r.At
	if r.Waits {
		c.Awaits, rolledOut = append(c.Awaits, client.StepRollout), StillPending
	}
	if r.WaitsForVMs {
		c.Awaits, completed = append(c.Awaits, client.StepVMs), StillPending
	}
	setTimes(cal, &c.AuditEntry, rolledOut, completed)

	text := &changeText{bounds: make([]int, len(c.Details)+1), subjects: make([]subject, len(c.Details)), selected: map[subject][]byte{}}
	var details bytes.Buffer
	for i := range c.Details {
		_ = encoded.Write(&details, c.Details[i]) // plain data always encodes
		text.subjects[i], text.bounds[i+1] = subjectOf(&c.Details[i]), details.Len()
		details.Bytes()[details.Len()-1] = ',' // in place of the newline
	}
	c.Details = nil
	text.opening, text.details = opening(c), details.Bytes()
	text.about = sync.OnceValue(func() map[string][]int {
		about := map[string][]int{}
		for i, s := range text.subjects {
			for _, name := range [...]string{string(s.group), string(s.vm), s.address} {
				if name != "" {
					about[name] = append(about[name], i)
				}
			}
		}
		return about
	})
	const perDetail = 128 // its subject, and its places in the index
	t.Grow(len(text.opening) + details.Cap() + perDetail*len(text.subjects))
	return text
}

func addSequel(e *client.Event, r *model.Record) {
	for _, v := range r.Confirms {
		e.Outcomes = append(e.Outcomes, client.Outcome{Version: client.Version(v), Step: client.StepRollout})
	}
	if r.Completes != 0 {
		o := client.Outcome{Version: client.Version(r.Completes), Step: client.StepVMs}
		if r.Failure != nil {
			o.Failure = r.Failure.Why
		}
		e.Outcomes = append(e.Outcomes, o)
	}
	for _, v := range r.VMEvents {
		e.VMs = append(e.VMs, client.VMEvent{ID: client.VMID(v.ID.String()), Name: v.Name, State: client.VMState(v.Status), Reason: v.Reason})
	}
	for _, h := range r.HostEvents {
		shown := client.HostEvent{ID: client.HostID(h.ID.String()), Name: h.Name, State: "joined"}
		if h.Lost {
			shown.State = "lost"
		}
		e.Hosts = append(e.Hosts, shown)
	}
}

func jsonOf(v any) []byte {
	var text bytes.Buffer
	_ = encoded.Write(&text, v) // plain data always encodes
	return bytes.TrimSuffix(text.Bytes(), []byte("\n"))
}

// opening is an object to which more members can be added.
func opening(v any) []byte { return bytes.TrimSuffix(jsonOf(v), objectEnd) }

func member[T any](name string, list []T) []byte {
	if len(list) == 0 {
		return nil
	}
	return fmt.Appendf(nil, ",%q:%s", name, jsonOf(list))
}
