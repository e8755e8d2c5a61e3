package replica

import (
	"github.com/palisade-cloud/palisade/internal/experiment"
	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/policy"
	"github.com/palisade-cloud/palisade/internal/rollout"
	"github.com/palisade-cloud/palisade/internal/wire"
)

// scope is what a link's host has of one tenant.
type scope struct {
	*policy.Scope
	// Once the floor that the host has reaches the newest change that it has, later floors change none of its verdicts.
	floor, newest id.Version
}

func (s *stream) setScope(t id.Tenant, to *policy.Scope) {
	if s.scopes == nil {
		s.scopes = map[id.Tenant]*scope{}
	}
	s.scopes[t] = &scope{Scope: to, newest: id.Forever}
}

// appendEdit adds a tenant's changes after a version, and its floor.
func (s *stream) appendEdit(u *wire.Update, ledger *rollout.Ledger, t *tenantFeed, after id.Version) {
	edit := policy.Edit{Tenant: t.tenant, Floor: t.floor, Ops: t.since(after)}
	if experiment.Scoped {
		if s.scopes[t.tenant] == nil {
			s.setScope(t.tenant, policy.ResumeScope(s.host, ledger.Table(t.tenant)))
		}
		held := s.scopes[t.tenant]
		s.ops = held.Append(s.ops[:0], edit.Ops, ledger.Table(t.tenant))
		if edit.Ops = s.ops; len(s.ops) > 0 || held.newest == id.Forever {
			if held.newest = t.base; len(t.versions) > 0 {
				held.newest = t.versions[len(t.versions)-1]
			}
		} else if experiment.Silent && (held.floor >= held.newest || held.floor == t.floor) {
			s.withheld = true
			return
		}
		held.floor = t.floor
	}
	u.Edits = wire.AppendEdit(u.Edits, edit)
}

// acknowledgeWithheld speaks for a host that has acknowledged all that it was sent, and
// that needs nothing of the versions since: it already enforces what they do.
func (l *Link) acknowledgeWithheld(head id.Version) {
	if !l.stream.withheld {
		return
	}
	l.stream.sent, l.stream.withheld = head, false
	if l.flying.Head != 0 {
		l.flying.Head, l.flying.Routine = head, len(l.flying.Loading) == 0
		routine := l.flying.Routine && (l.shared || l.acked.Routine)
		l.acked, l.acked.Routine, l.shared = l.flying, routine, false
		l.r.post(func(in *mail) { in.acks = append(in.acks, l.flying) })
	}
}
