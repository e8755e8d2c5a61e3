package explain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/trail"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Hosts know nothing of quarantine, which only keeps rules from them. So where a host found no rule, the controller looks for a quarantine as the cause.

// longestLift is longer than any wait for the end of a quarantine to be enforced, short of an outage.
const longestLift = 2 * time.Minute

// A ruleless refusal is one for which a host found no rule.
type ruleless struct {
	index int // in the listing
	// ends has the VM, and its peer if that is the tenant's too.
	ends []*model.VM
}

// A spell is a quarantine, which may have ended.
type spell struct {
	client.Quarantine
	// until is when its end was enforced.
	until model.Time
}

// spellsOf takes those of a VM or, if that is zero, of the tenant.
func spellsOf(cal model.Calendar, v id.VM, list []model.Quarantine, until model.Time) (spells []spell) {
	for _, q := range view.Quarantines(cal, nil, list) {
		q.WholeTenant = v == 0
		spells = append(spells, spell{q, until})
	}
	return spells
}

func (l *flowListing) describeRefusals(found *vm.Flows, now model.Time) {
	l.out.TotalRefusals = found.AllRefusals
	for _, r := range found.Refusals {
		if r.Reason >= packet.Reasons {
			continue
		}
		at, peer, vms := now.Add(-r.Age), end{addr: r.Peer}, []*model.VM{l.vm}
		if v := l.st.VMAt(l.vm.Tenant, r.Peer); v != nil && v.Created < at {
			peer.vm, vms = v, append(vms, v)
		}
		if r.Reason.LacksRule() {
			l.ruleless = append(l.ruleless, ruleless{len(l.out.Refusals), vms})
		}
		ends := describeEnds(!r.Inbound, peer, r.Proto, r.Caller, r.Service)
		if ends.DNSNames = r.Names; r.Name != "" {
			ends.DNSNames = []string{r.Name}
		}
		l.out.Refusals = append(l.out.Refusals, client.RefusedPacket{FlowEnds: ends, At: l.st.Calendar().Date(at).Time(), Reason: r.Reason.Name(), Description: r.Reason.String(), Packets: r.Packets})
	}
	if found.RefusalsLost {
		l.gap("so much has been refused in the last hour that newer refusals have replaced some")
	}
}

// blameQuarantines corrects the reason of each ruleless refusal that came while either end was cut off.
func (s routes) blameQuarantines(ctx context.Context, l *flowListing) {
	if len(l.ruleless) == 0 {
		return
	}
	spells, cal := map[id.VM][]spell{}, l.st.Calendar()
	for _, r := range l.ruleless {
		for _, v := range r.ends {
			ofTenant, own := l.st.Quarantines(v)
			spells[0], spells[v.ID] = spellsOf(cal, 0, ofTenant, trail.StillPending), spellsOf(cal, v.ID, own, trail.StillPending)
		}
	}
	oldest := l.out.Refusals[l.ruleless[len(l.ruleless)-1].index].At
	err := trail.InHistory(ctx, s.Server, func(ctx context.Context, view *history.View, newest id.Version) error {
		q := history.Query{Through: newest, Since: cal.When(model.DateOf(oldest)).Add(-longestLift), Abridged: true}
		for v := range spells {
			ended, err := s.endedSpells(ctx, view, q, l.vm.Tenant, v)
			if err != nil {
				return err
			}
			spells[v] = append(spells[v], ended...)
		}
		return nil
	})
	if err != nil {
		l.gap("the history cannot be read whole, so a refusal for want of a rule may be due to a quarantine that has ended")
	}
	for _, r := range l.ruleless {
		blame(cal, &l.out.Refusals[r.index], r.ends, spells)
	}
}

func blame(cal model.Calendar, r *client.RefusedPacket, ends []*model.VM, spells map[id.VM][]spell) {
	for _, v := range ends {
		for _, cut := range slices.Concat(spells[0], spells[v.ID]) {
			if r.At.Before(cut.Since) || cal.When(model.DateOf(r.At)) > cut.until {
				continue
			}
			r.Reason, r.Description = "quarantined", fmt.Sprintf("%s was cut off by %s", v.Name, cut.Quarantine)
			if cut.Suspends {
				r.Reason = "suspended"
			}
			return
		}
	}
}

var errHistoryLacks = errors.New("the history lacks some of that period")

// endedSpells finds the quarantines of a VM or, if that is zero, of the tenant, that were lifted in a query's period.
func (s routes) endedSpells(ctx context.Context, view *history.View, q history.Query, tenant id.Tenant, v id.VM) (ended []spell, _ error) {
	q.Keys = []history.Key{history.Quarantines(tenant)}
	if v != 0 {
		q.Keys[0] = history.VM(tenant, v)
	}
	if len(view.Gaps(q)) > 0 {
		return nil, errHistoryLacks
	}
	var lifts []*model.Record
	err := view.Scan(ctx, q, func(r *model.Record) bool {
		if len(liftedBy(r, v)) > 0 {
			lifts = append(lifts, r)
		}
		return true
	})
	if err != nil || len(lifts) == 0 {
		return nil, err
	}
	enforced, err := trail.EnforcedAt(ctx, s.Server, lifts)
	for i, at := range enforced {
		ended = append(ended, spellsOf(s.Calendar(), v, liftedBy(lifts[i], v), max(at, lifts[i].At))...)
	}
	return ended, err
}

func liftedBy(r *model.Record, v id.VM) []model.Quarantine {
	var before, after []model.Quarantine
	if v == 0 && r.Cut != nil {
		before, after = r.Cut[0], r.Cut[1]
	}
	for _, c := range r.VMs {
		if c.ID == v && c.Before != nil && c.After != nil {
			before, after = c.Before.Quarantines, c.After.Quarantines
		}
	}
	return slices.DeleteFunc(slices.Clone(before), func(q model.Quarantine) bool { return slices.ContainsFunc(after, q.SameKind) })
}
