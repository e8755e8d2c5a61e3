package fleet

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Resolve does for a VM's query what a host's resolver would ask of its filter. The fate lacks its time and its host.
func Resolve(f filter.Names, vm id.VM, q *record.Send) record.Fate {
	name := domain.NameOf(q.Asks.String())
	if reason := f.MayQuery(vm, policy.Addr(q.Dst), policy.Proto(q.Proto), name); reason != 0 {
		return record.Fate{Tag: q.Tag, Verdict: record.DroppedAtSource, Reason: uint8(reason)}
	}
	// The TTL may be negative, so that a short run sees answers end.
	answer := flow.Resolution{Name: name, Addrs: []policy.Addr{policy.Addr(q.Gives)}, TTL: time.Duration(q.Seconds)*time.Second - flow.AnswerGrace}
	if f.Learn(vm, answer) != nil {
		return record.Fate{Tag: q.Tag, Verdict: record.DroppedAtSource}
	}
	return record.Fate{Tag: q.Tag, Verdict: record.Delivered}
}

// ask is only for a guest of a userspace filter.
func (b *boot) ask(g *guest, q record.Send) {
	q.Src, q.At = record.Addr(g.addr), Now()
	fate := Resolve(b.path.(userspacePath), g.status.ID, &q)
	fate.Host, fate.At = b.host, Now()
	b.journal.sends.Put(q)
	b.journal.fates.Put(fate)
}

// left notes a probe that has reached the outside.
func (b *boot) left(bytes []byte) { b.note(bytes, record.Fate{Verdict: record.Delivered}) }
