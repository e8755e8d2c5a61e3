package explain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/trail"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// This file says who had a whole address. Hosts follow the log only once its changes are enforced, so it goes by those times too.

// mostHandovers is how many changes of an address one answer follows.
const mostHandovers = 20

func (s routes) addressOwner(ctx context.Context, in *struct {
	view.InAddress
	InPast
}) (out *frame.Reply[client.AddressOwner], _ error) {
	a, err := view.ParseAddr(in.Address)
	if err != nil {
		return nil, err
	}
	at := s.Now()
	if in.At == "" {
		out, err = s.addressOwnerNow(ctx, a)
	} else {
		out, err = addressOwnerAt(ctx, s.Server, in.At, a)
		at, _ = trail.ParseTime(s.Calendar(), "at", in.At) // A version has no time, and stands for the log alone.
	}
	if at == 0 || err != nil && client.CodeOf(err) != client.CodeNotFound {
		return out, err
	}
	lingering, held, failed := s.doubtsAt(ctx, a, at, in.At == "")
	doubts := strings.Join(append(lingering, held...), "; ")
	switch none, _ := errors.AsType[*client.Error](err); {
	case failed != nil:
		return nil, failed
	case err == nil:
		out.Body.Doubt = doubts
	case len(held) > 0:
		return nil, frame.Fail(client.CodeNoHistory, "at", "it is not known who had the address %s: %s", a, doubts)
	case doubts != "":
		return nil, frame.Fail(client.CodeNotFound, "address", "%s; but %s", none.Message, doubts)
	}
	return out, err
}

func (s routes) addressOwnerNow(ctx context.Context, a policy.Addr) (*frame.Reply[client.AddressOwner], error) {
	return frame.Show(ctx, s.Server, func(st *store.View, _ *frame.Caller) (client.AddressOwner, error) {
		v, f := st.Holder(a), st.FindFloating(a)
		out := client.AddressOwner{Address: a.String(), Floating: f != nil}
		var owner model.Tenant
		switch {
		case v != nil:
			owner, _ = st.Tenant(v.Tenant)
			out.VM, out.VMName = client.VMID(v.ID.String()), v.Name
		case f != nil:
			owner, _ = st.Tenant(f.Tenant)
		default:
			return out, frame.Fail(client.CodeNotFound, "address", "no VM or tenant has the address %s%s", a, whereElseToLook(st, a))
		}
		out.Tenant, out.TenantName = client.TenantID(owner.ID.String()), owner.Name
		return out, nil
	})
}

const heldNow = "since the restore, hosts may still serve what came after the backup, so any VM may have the address"

// doubtsAt words why others than the log says may have sent from an address at a time. For the present it does without a history that fails.
func (s routes) doubtsAt(ctx context.Context, a policy.Addr, at model.Time, present bool) (lingering, held []string, err error) {
	rolling := true
	if present {
		s.Backend.Peek(func(st *store.View) {
			rolling = len(slices.Collect(st.Ledger().Rolling())) > 0
			if st.Ledger().Restoring() {
				held = []string{heldNow}
			}
		})
	} else {
		held, err = restoresDuring(ctx, s.Server, at, at)
	}
	if err != nil || !rolling {
		return nil, held, err
	}
	former, err := formerSenders(ctx, s.Server, a, at, at)
	for _, f := range former {
		lingering = append(lingering, fmt.Sprintf("VM %s (%s) of tenant %s could still send from it, since its loss of the address was not yet enforced", f.VMName, f.VM, f.TenantName))
	}
	if err != nil && present {
		return []string{"the history cannot tell whether a former holder can still send from it"}, held, nil
	}
	return lingering, held, err
}

// A handover is a change of an address, with the time by which hosts enforced it. That may be StillPending, or zero if it lies in a gap.
type handover struct {
	version      id.Version
	at, enforced model.Time
}

// handovers lists the records of a query that are wanted, up to one more than mostHandovers.
func handovers(ctx context.Context, s *frame.Server, v *history.View, q history.Query, wanted func(*model.Record) bool) (list []handover, _ error) {
	if err := trail.CheckFilled(s, v.Gaps(q)); err != nil {
		return nil, err
	}
	var records []*model.Record
	err := v.Scan(ctx, q, func(r *model.Record) bool {
		if wanted(r) {
			records = append(records, r)
		}
		return len(records) <= mostHandovers
	})
	for i := 0; i < len(records) && err == nil; i++ {
		h := handover{version: records[i].Version, at: records[i].At}
		_, h.enforced, err = rolloutOf(ctx, s, v, records[i].Tenant, h.version)
		list = append(list, h)
	}
	return list, err
}

// rolloutOf finds a trail's record of a version, if there is one, and when that was enforced. Only a search by the tenant gives a large record's heading.
func rolloutOf(ctx context.Context, s *frame.Server, v *history.View, t id.Tenant, version id.Version) (found *model.Record, enforced model.Time, _ error) {
	q := history.Query{Keys: []history.Key{history.Tenant(t)}, After: version - 1, Through: version, Abridged: true}
	err := v.Scan(ctx, q, func(r *model.Record) bool { found = r; return false })
	if err != nil || found == nil {
		return nil, 0, err
	}
	times, err := trail.EnforcedAt(ctx, s, []*model.Record{found})
	if err != nil {
		return nil, 0, err
	}
	return found, times[0], nil
}

func versionMoment(v id.Version) string { return strconv.FormatUint(uint64(v), 10) }

// formerSenders lists the VMs that had lost an address by a period's start, and could still send from it then.
func formerSenders(ctx context.Context, s *frame.Server, a policy.Addr, from, until model.Time) (senders []client.AddressTenure, _ error) {
	var losses []handover
	err := trail.InHistory(ctx, s, func(ctx context.Context, v *history.View, newest id.Version) (err error) {
		q := history.Query{Keys: []history.Key{history.Address(a)}, Through: newest, Until: from, NewestFirst: true, Abridged: true}
		losses, err = handovers(ctx, s, v, q, func(r *model.Record) bool { return history.FormerHolder(r, a) != 0 })
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, h := range slices.Backward(losses) {
		if h.enforced <= from {
			continue
		}
		owner, err := addressOwnerAt(ctx, s, versionMoment(h.version-1), a)
		if err != nil {
			return nil, err
		}
		senders = append(senders, client.AddressTenure{AddressOwner: owner.Body, From: s.DateOf(from), Until: s.DateOf(min(h.enforced, until))})
	}
	return senders, nil
}

// restoresDuring words the holds after restores that overlap a period.
func restoresDuring(ctx context.Context, s *frame.Server, from, until model.Time) (holds []string, _ error) {
	err := trail.InHistory(ctx, s, func(ctx context.Context, v *history.View, _ id.Version) error {
		var restores []id.Version
		trails := []id.Tenant{id.Fleet}
		s.Backend.Peek(func(st *store.View) {
			restores = st.Ledger().Restores()
			for _, t := range st.Tenants("", client.MaxPage).Items { // Before release 0.5.0, only tenants' records waited for the hold's end.
				trails = append(trails, t.ID)
			}
		})
		for _, version := range restores {
			began, ended, err := holdOf(ctx, s, v, version, trails)
			switch {
			case err != nil:
				return err
			case began > until || ended <= from:
			case ended == trail.StillPending:
				holds = append(holds, heldNow)
			default:
				holds = append(holds, fmt.Sprintf("from a restore at %s to %s, hosts may still have served what came after the backup, so any VM may have had the address",
					s.Calendar().Date(began), s.Calendar().Date(ended)))
			}
		}
		return nil
	})
	return holds, err
}

// holdOf goes by the first trail that has waited for a restore. It gives zeros if the history has none.
func holdOf(ctx context.Context, s *frame.Server, v *history.View, restore id.Version, trails []id.Tenant) (began, ended model.Time, _ error) {
	if err := trail.CheckFilled(s, v.Gaps(history.Query{After: restore - 1, Through: restore})); err != nil {
		return 0, 0, err
	}
	for _, t := range trails {
		r, enforced, err := rolloutOf(ctx, s, v, t, restore)
		if err != nil {
			return 0, 0, err
		}
		if r != nil && r.Waits {
			return r.At, enforced, nil
		}
	}
	return 0, 0, nil
}

// addHolders lists whoever could send from the whole address at the period's start, and after each change within it.
func (p *portSearch) addHolders(ctx context.Context) error {
	addr, from, until := p.query.Public.Addr, model.Time(p.query.During.From), model.Time(p.query.During.Until)
	var changes []handover
	err := trail.InHistory(ctx, p.Server, func(ctx context.Context, v *history.View, newest id.Version) (err error) {
		q := history.Query{Keys: []history.Key{history.Address(addr)}, Through: newest, Since: from + 1, Until: until, Abridged: true}
		// A question about one moment may cross what a restore has lost, but a period may reach into that.
		if lacksVersions(v, q) {
			p.gap("the history lacks some changes of that period, as after a restore, so others may have had the address too")
		}
		changes, err = handovers(ctx, p.Server, v, q, func(*model.Record) bool { return true })
		return err
	})
	if err != nil {
		return err
	}
	holds, err := restoresDuring(ctx, p.Server, from, until)
	if err != nil {
		return err
	}
	former, err := formerSenders(ctx, p.Server, addr, from, until)
	if err != nil {
		return err
	}
	p.out.Gaps, p.out.Holders = append(p.out.Gaps, holds...), append(p.out.Holders, former...)
	if len(former) > mostHandovers {
		p.gap("the address changed hands too often before that period to list all the VMs that could still send from it")
	}
	if len(changes) >= mostHandovers {
		changes = changes[:mostHandovers]
		p.gap("the address changed hands too often to list those from %s on: ask about a shorter period", p.Calendar().Date(changes[mostHandovers-1].at))
	} else {
		changes = append(changes, handover{at: until, enforced: until})
	}
	return p.addTenures(ctx, changes)
}

// addTenures lists whoever had the address until each of some changes.
// A time that the history cannot answer for is a gap, unless nobody at all is found.
func (p *portSearch) addTenures(ctx context.Context, changes []handover) (unanswered error) {
	moment, since := string(client.AtTime(p.out.From)), p.out.From
	for _, h := range changes {
		owner, err := addressOwnerAt(ctx, p.Server, moment, p.query.Public.Addr)
		until := p.DateOf(h.at)
		if owner.Body.VM != "" {
			until = p.DateOf(min(cmp.Or(h.enforced, trail.StillPending), model.Time(p.query.During.Until)))
		}
		switch last := len(p.out.Holders) - 1; {
		case client.CodeOf(err) == client.CodeNotFound:
		case client.CodeOf(err) == client.CodeNoHistory:
			unanswered = err
			p.gap("the history cannot tell who had the address from %s to %s", since.Format(time.RFC3339), p.DateOf(h.at).Format(time.RFC3339))
		case err != nil:
			return err
		case last >= 0 && p.out.Holders[last].AddressOwner == owner.Body && !p.out.Holders[last].Until.Before(since):
			p.out.Holders[last].Until = until
		default:
			p.out.Holders = append(p.out.Holders, client.AddressTenure{AddressOwner: owner.Body, From: since, Until: until})
		}
		moment, since = versionMoment(h.version), p.DateOf(h.at)
	}
	if len(p.out.Holders)+len(p.out.Masqueraded) > 0 {
		return nil
	}
	return unanswered
}
