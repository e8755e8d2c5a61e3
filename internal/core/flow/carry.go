package flow

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A live move carries a VM's records to its next host. A record holds no verdict, so that host judges each flow afresh.

// Carried is a record on its way between hosts. It has a fixed size.
type Carried struct {
	PeerVM   id.VM
	PeerAddr policy.Addr
	// Floating is the address under which a flow with the outside was opened.
	Floating policy.Addr
	// Seen is when the flow last had a packet, on the clock of its Cargo.
	Seen time.Duration
	Ack  uint32
	// Opened is when an outbound flow began, on the same clock.
	Opened          policy.Moment
	Caller, Service uint16
	Proto           uint8
	// Outbound says that the VM opened the flow, to the outside.
	Outbound bool
	State    uint8
}

// Cargo is all of a VM's records that can move, and its answers.
type Cargo struct {
	// Now is when they were read, on the clock of the host that had them.
	Now     time.Duration
	Records []Carried
	Answers []Answer
}

// Local takes one of the cargo's moments to the clock of the host that has it now.
func (c *Cargo) Local(m policy.Moment, now time.Duration) policy.Moment {
	if m == 0 {
		return 0
	}
	return m + policy.MomentOf(now) - policy.MomentOf(c.Now)
}

// LocalAnswers returns its answers on that clock.
func (c *Cargo) LocalAnswers(now time.Duration) []Answer {
	answers := slices.Clone(c.Answers)
	for i := range answers {
		answers[i].Until = c.Local(answers[i].Until, now)
	}
	return answers
}

func (c *Carried) lives(now time.Duration) bool {
	return !record{seen: c.Seen, state: state(c.State)}.expired(now)
}

// Travels is false for a masqueraded flow, whose address is its host's, and for a record that has expired or that no host has written.
func (c *Carried) Travels(now time.Duration) bool {
	return !c.Masqueraded() && state(c.State) <= responderDone && c.lives(now)
}

// Lands reports whether the VM's next host keeps the record. floating is the address that the VM has had there ever since its
// port was made, or zero. Without that check, a detachment between the two hosts' steps would end no flow.
func (c *Carried) Lands(now time.Duration, floating policy.Addr) bool {
	return c.Travels(now) && (c.Floating == 0 || c.Floating == floating)
}

// Export leaves the Room as it is.
func (r *Room) Export(now time.Duration) Cargo {
	return Cargo{Now: now, Records: r.Records(now, (*Carried).Travels), Answers: r.Answers.All()}
}

// Records lists those that keep accepts.
func (r *Room) Records(now time.Duration, keep func(*Carried, time.Duration) bool) (list []Carried) {
	for _, q := range []queue{r.records.established, r.records.others} {
		if q.len() == 0 {
			continue
		}
		for _, k := range q.Keys() {
			rec, _ := q.peek(k)
			c := Carried{
				PeerVM: k.peerVM, PeerAddr: k.peerAddr, Caller: k.caller, Service: k.service, Proto: k.proto, Outbound: k.way == outbound,
				Floating: rec.floating, Seen: rec.seen, Ack: rec.ack, Opened: rec.opened, State: uint8(rec.state),
			}
			if keep(&c, now) {
				list = append(list, c)
			}
		}
	}
	return list
}

// Import replaces the Room's records and answers. Each keeps its age.
func (r *Room) Import(cargo Cargo, set *policy.Set, now time.Duration) {
	var floating policy.Addr
	if !r.detached {
		floating = r.Floating(set)
	}
	r.records, r.Answers = records{}, Answers{}
	r.Answers.Edit(cargo.LocalAnswers(now), nil)
	for _, c := range slices.SortedFunc(slices.Values(cargo.Records), func(a, b Carried) int { return cmp.Compare(a.Seen, b.Seen) }) {
		if c.Lands(cargo.Now, floating) && r.records.makeRoom(r.Size, set.Table(r.Tenant), now) {
			k := key{peerVM: c.PeerVM, peerAddr: c.PeerAddr, caller: c.Caller, service: c.Service, proto: c.Proto, way: way(c.Outbound)}
			r.records.put(k, record{ack: c.Ack, opened: cargo.Local(c.Opened, now), floating: c.Floating, state: state(c.State)}, now-(cargo.Now-c.Seen))
		}
	}
}
