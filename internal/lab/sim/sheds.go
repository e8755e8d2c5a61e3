package sim

import (
	"slices"
	"sort"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	agent "github.com/palisade-cloud/palisade/internal/host/agent/core"
	"github.com/palisade-cloud/palisade/internal/lab/check"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// leastLag is the second for which a tenant must have been behind before it is shed, on the fastest clock that is assumed.
const leastLag = time.Second * 100 / 101

// noteLags follows each update of the filter.
func (m *machine) noteLags(u *policy.Update) {
	s, err := m.filter.State()
	m.w.must(err)
	m.noteHead(s.Head)
	was := m.behindSince
	m.behindSince = make(map[id.Tenant]record.Time, len(s.Behind))
	for _, lag := range s.Behind {
		since, already := was[lag.Tenant]
		if !already {
			since = m.w.now
			if slices.ContainsFunc(u.Loads, func(l policy.Load) bool { return l.Tenant == lag.Tenant }) {
				since = m.laggedSince(lag) // It fell behind while it was loading, which the filter did not see.
			}
		}
		m.behindSince[lag.Tenant] = since
	}
}

// laggedSince is when a tenant had a change that it lacks, and its host had also gone past it.
func (m *machine) laggedSince(lag policy.Lag) record.Time {
	return max(m.passedAt(lag.Head), m.w.lackedSince(lag))
}

// lackedSince is when a client first heard of the commit of a change that a lagging tenant lacks.
func (w *world) lackedSince(lag policy.Lag) record.Time {
	since := w.now
	for i := range w.rec.Changes {
		if c := &w.rec.Changes[i]; id.Tenant(c.Tenant) == lag.Tenant && id.Version(c.Version) > lag.Head && c.Answered != 0 {
			since = min(since, c.Answered)
		}
	}
	return since
}

// headAt is a version that a filter has reached, and when.
type headAt struct {
	version id.Version
	at      record.Time
}

// noteHead keeps the heads in order. A reset or a restore can take one back.
func (m *machine) noteHead(head id.Version) {
	m.heads = m.heads[:m.headsUpTo(head)]
	if len(m.heads) == 0 || m.heads[len(m.heads)-1].version != head {
		m.heads = append(m.heads, headAt{head, m.w.now})
	}
}

func (m *machine) headsUpTo(v id.Version) int {
	return sort.Search(len(m.heads), func(i int) bool { return m.heads[i].version > v })
}

// passedAt is when the filter's head went beyond a version, which is also when it begins to list a tenant that it holds as behind.
func (m *machine) passedAt(v id.Version) record.Time {
	if i := m.headsUpTo(v); i < len(m.heads) {
		return m.heads[i].at
	}
	return m.w.now
}

// checkLags takes the tenants that a filter is about to drop. No fault but a wild clock excuses a shed that comes early.
func (m *machine) checkLags(tenants []id.Tenant) {
	for _, t := range tenants {
		if since, behind := m.behindSince[t]; !behind || m.w.now.Sub(since) < leastLag && m.w.now > m.wildUntil {
			m.w.reportOnce(check.NoNeedlessDrop, "%s sheds tenant %d, which has not been behind for a second", m.name, t)
		}
	}
}

// blameBacklogs takes the tenants that a filter is about to drop. Under slowPulls a stride is one change, so a tenant of which the host lacks several is too much for it.
func (m *machine) blameBacklogs(tenants []id.Tenant) {
	for _, t := range tenants {
		s, err := m.filter.State()
		m.w.must(err)
		lacks := 0
		for i := range m.w.rec.Changes {
			if c := &m.w.rec.Changes[i]; id.Tenant(c.Tenant) == t && id.Version(c.Version) > s.Behind.HeadOf(t, s.Head) {
				lacks++
			}
		}
		if lacks > 1 {
			m.w.blame(slowPulls, m.host, t)
		}
	}
}

// prepareSlowly notes the snapshots among some catchups, which slowLoads holds up for a time.
func (p *process) prepareSlowly(catchups []agent.Catchup, takes time.Duration) {
	if p.preparing == nil {
		p.preparing = map[id.Tenant]record.Time{}
	}
	for _, k := range catchups {
		if k.Table != nil {
			p.preparing[k.Tenant] = p.now.Add(takes)
		}
	}
}

// blameSnapshots takes the tenants that a filter is about to drop. slowLoads explains only one whose own snapshot it is holding up just now.
func (p *process) blameSnapshots(tenants []id.Tenant) {
	for _, t := range tenants {
		if p.now <= p.preparing[t] {
			p.w.blame(slowLoads, p.host, t)
		}
	}
}

// blame lets a host's latest fault of a kind, if it has had one, explain the shedding of a tenant.
func (w *world) blame(kind record.FaultKind, h *host, t id.Tenant) {
	for i, f := range slices.Backward(w.rec.Faults) {
		if f.Kind == kind && slices.Contains(f.Hosts, record.Host(h.id)) {
			w.rec.Faults[i].Overwhelms = append(w.rec.Faults[i].Overwhelms, record.Tenant(t))
			return
		}
	}
}
