package explain

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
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

// clockSlack is how far ahead of the controllers' time a client's "now" may be.
const clockSlack = time.Minute

// InPast is the input of the reads that can answer for an earlier moment.
type InPast struct {
	At string `query:"at" doc:"A version, or a time such as 2026-03-01T14:00:00Z. Absent means now."`
}

// lookBack runs work on the past at a moment. A time stands for the last version before it that has one of the keys, and is passed on.
func lookBack(ctx context.Context, s *frame.Server, moment string, keys []history.Key, work func(context.Context, *history.View, *history.Past, model.Time) error) error {
	return trail.InHistory(ctx, s, func(ctx context.Context, v *history.View, newest id.Version) (err error) {
		past, at := &history.Past{Store: s.Opts.History, Peek: s.Backend.Peek, For: frame.CallerOf(ctx).Tenant}, model.Time(0)
		if n, notVersion := strconv.ParseUint(moment, 10, 64); notVersion == nil {
			past.Version = id.Version(n)
			if past.Version > newest {
				return frame.Fail(client.CodeInvalid, "at", "the newest version is %d: give an earlier one, or a time such as 2026-03-01T14:00:00Z", newest)
			}
		} else if at, err = trail.ParseTime(s.Calendar(), "at", moment); err != nil {
			return err
		} else if at > s.Now().Add(clockSlack) {
			return frame.Fail(client.CodeInvalid, "at", "%s is in the future", s.Calendar().Date(at))
		} else if past.Version, err = v.VersionAt(ctx, at, s.Now(), keys...); err != nil {
			return err
		}
		if past.Version = min(past.Version, newest); v.Hides(past.Version) {
			return frame.Fail(client.CodeNoHistory, "at", "the tenant did not exist then")
		}
		err = work(ctx, v, past, at)
		return cmp.Or(past.Err, err) // after that error nothing is found
	})
}

func addressOwnerAt(ctx context.Context, s *frame.Server, moment string, a policy.Addr) (*frame.Reply[client.AddressOwner], error) {
	out := &frame.Reply[client.AddressOwner]{Body: client.AddressOwner{Address: a.String()}}
	return out, lookBack(ctx, s, moment, []history.Key{history.Address(a)}, func(ctx context.Context, v *history.View, past *history.Past, at model.Time) error {
		tenant, holder := past.Holder(ctx, a)
		if tenant == id.Fleet {
			var hint string
			s.Backend.Peek(func(st *store.View) { hint = whereElseToLook(st, a) })
			return frame.Fail(client.CodeNotFound, "address", "no VM or tenant had the address %s then%s", a, hint)
		}
		if holder != nil && at != 0 { // it may have been renamed since it got the address
			renamed, err := v.VersionAt(ctx, at, s.Now(), history.VM(tenant, holder.ID))
			if err != nil {
				return err
			}
			past.Version = max(past.Version, renamed)
			holder.Name = cmp.Or(past.VM(ctx, tenant, model.VMRef{ID: holder.ID}), holder).Name
		}
		owner := &out.Body
		owner.Tenant, owner.Floating = client.TenantID(tenant.String()), holder == nil || holder.Floating == a || holder.Addr != a
		if holder != nil {
			owner.VM, owner.VMName = client.VMID(holder.ID.String()), holder.Name
		}
		s.Backend.Peek(func(st *store.View) {
			t, _ := st.Tenant(tenant)
			owner.TenantName = t.Name
		})
		if owner.TenantName != "" {
			return nil
		}
		var err error
		owner.TenantName, err = nameOfDeleted(ctx, v, tenant)
		return err
	})
}

func nameOfDeleted(ctx context.Context, v *history.View, tenant id.Tenant) (string, error) {
	last, err := v.Last(ctx, history.Tenant(tenant))
	return cmp.Or(last, &model.Record{}).Deleted, err
}

const pastCovers = "This goes by the rules, address lists, blocks, ranges, memberships, addresses, quarantines and stops of that moment, and by what masquerading carries now. It cannot tell whether the hosts were up, or the guests running."

// explainAt answers a question that lacks its state and its ends.
func (s routes) explainAt(ctx context.Context, moment string, q question, from, to string) (*frame.Reply[client.Explanation], error) {
	out := &frame.Reply[client.Explanation]{}
	keys := []history.Key{history.Tenant(q.tenant), history.Tenant(id.Fleet), history.Machines} // pools are the operators'
	return out, lookBack(ctx, s.Server, moment, keys, func(ctx context.Context, v *history.View, past *history.Past, at model.Time) (err error) {
		e := excerpt{past, model.Excerpt{Version: past.Version, Groups: map[id.Group]*model.Group{}, Ends: map[id.Group][]model.RuleEnd{}}}
		e.Tenant = model.Tenant{ID: q.tenant, Quarantines: past.Quarantines(ctx, q.tenant), Ranges: past.Ranges(ctx, q.tenant)}
		if q.from, err = e.addEnd(ctx, "from", from); err != nil {
			return err
		}
		if q.to, err = e.addEnd(ctx, "to", to); err != nil || past.Err != nil {
			return err
		}
		q.pastNAT = new(policy.Addr)
		if q.from.vm != nil && q.from.vm.Floating == 0 && len(e.Floating) > 0 {
			*q.pastNAT = past.NAT(ctx, q.tenant, q.from.vm.ID)
		}
		e.addAddresses(ctx, q.from.addr, q.to.addr, cmp.Or(*q.pastNAT, q.to.addr))
		machines, known := []policy.Endpoint(nil), true
		if q.from.vm == nil || q.to.vm == nil {
			machines, known = past.Machines(ctx)
		}
		q.machines = slices.Values(machines)
		s.Backend.Peek(func(st *store.View) {
			if err = q.to.checkOutside(st); err != nil {
				return
			}
			q.st = st.With(&e.Excerpt)
			if q.followFloating() {
				out.Body = q.judge()
			} else {
				err = frame.Fail(client.CodeInvalid, "from", "neither end was one of the tenant's VMs then: name at least one")
			}
		})
		if err != nil {
			return err
		}
		for _, end := range []end{q.from, q.to} {
			if out.Body.Allowed && end.vm != nil && end.vm.Stopped {
				out.Body.Obstacles = append(out.Body.Obstacles, fmt.Sprintf("VM %s was stopped", end))
			}
		}
		if !known && (q.from.vm == nil || q.to.vm == nil) {
			out.Body.Obstacles = append(out.Body.Obstacles, "the addresses that hosts and controllers had then are not known, since release 0.3.0 did not record them: this goes by later ones")
		}
		if q.arrival != nil && q.arrival.from.addr == 0 {
			noteObstacle(&out.Body, "the address as which the host of VM %s masqueraded it then is not known, so a block of that may have denied the flow", q.from)
		}
		noteExpiry(&out.Body, s.Calendar().Until(at).Time())
		rollouts, err := q.rolloutsAt(ctx, v, past.Version, at)
		out.Body.Version, out.Body.Obstacles = client.Version(past.Version), append(out.Body.Obstacles, rollouts...)
		out.Body.Covers = pastCovers
		out.Body.InForce = at != 0 && len(out.Body.Obstacles) == 0
		q.noteRoute(&out.Body)
		return err
	})
}

// rolloutsAt words the oldest change that hosts may not have enforced at a time: of the tenant's, and for a flow with the outside of the operators'.
func (q *question) rolloutsAt(ctx context.Context, v *history.View, version id.Version, at model.Time) (obstacles []string, _ error) {
	if at == 0 {
		return nil, nil
	}
	trails := []id.Tenant{q.tenant}
	if q.from.vm == nil || q.to.vm == nil {
		trails = append(trails, id.Fleet)
	}
	for _, t := range trails {
		pending, err := v.PendingAt(ctx, t, version, at)
		if err != nil {
			return nil, err
		}
		if pending != 0 {
			obstacles = append(obstacles, fmt.Sprintf("version %d was not yet enforced on every host, so an earlier verdict may still have held", pending))
		}
	}
	return slices.Compact(obstacles), nil
}

// excerpt gathers from the past what a question needs.
type excerpt struct {
	past *history.Past
	model.Excerpt
}

// addEnd is findEnd for the past.
func (e *excerpt) addEnd(ctx context.Context, field, ref string) (end, error) {
	if named, isName, err := namedEnd(field, ref); isName {
		return named, err
	}
	parsed, err := netip.ParseAddr(strings.TrimSpace(ref))
	if err != nil || !parsed.Is4() {
		v := e.past.VM(ctx, e.Tenant.ID, view.VMRef(ref))
		if v == nil {
			return end{}, frame.Fail(client.CodeNotFound, field, "there was no VM %.80q then: give a VM's name or id, or an IPv4 address", ref)
		}
		e.addVM(ctx, v)
		return end{vm: v, addr: v.Addr}, nil
	}
	a := policy.AddrFrom(parsed)
	if e.Tenant.Ranges.Contain(a) {
		if v := e.past.RangedVM(ctx, e.Tenant.ID, a); v != nil {
			e.addVM(ctx, v)
			return end{vm: v, addr: a}, nil
		}
	}
	tenant, v := e.past.Holder(ctx, a)
	if tenant != e.Tenant.ID {
		return end{addr: a}, nil
	}
	if v != nil {
		e.addVM(ctx, v)
		if v.Addr == a {
			return end{vm: v, addr: a}, nil
		}
	}
	e.Floating = append(e.Floating, a)
	return end{addr: a}, nil
}

// addAddresses takes the blocks and the entries that held some addresses, and those of the VMs that they have led to.
func (e *excerpt) addAddresses(ctx context.Context, addrs ...policy.Addr) {
	for _, v := range e.VMs {
		addrs = append(addrs, v.Addr, cmp.Or(v.Floating, v.Addr))
	}
	slices.Sort(addrs)
	e.fillLists(ctx, addrs)
	for _, a := range slices.Compact(addrs) {
		e.Blocks = append(e.Blocks, e.past.Blocks(ctx, e.Tenant.ID, a)...)
	}
}

func (e *excerpt) addVM(ctx context.Context, v *model.VM) {
	e.VMs = append(e.VMs, v)
	const groupCost = 1 << 20 // of a full one, whose size is not known until it has been read
	for _, key := range v.Groups {
		if _, read := e.Ends[key]; read {
			continue
		}
		if e.past.Err = cmp.Or(e.past.Err, frame.CallerOf(ctx).Charge(groupCost)); e.past.Err != nil {
			return
		}
		name, rules, ends := e.past.Group(ctx, v.Tenant, key)
		g := &model.Group{ID: key, Tenant: v.Tenant, Name: name}
		e.Groups[key], e.Ends[key] = g, ends
		for _, r := range rules {
			g.Rules = append(g.Rules, r.Rule)
			if list, isList := model.ListNamed(r.PeerName); isList {
				e.nameList(r.Rule.Peer, list)
			} else if pattern, isDomain := model.DomainNamed(r.PeerName); isDomain {
				e.nameDomain(r.Rule.Peer, pattern)
			} else if r.Rule.Peer != 0 && e.Groups[r.Rule.Peer] == nil {
				e.Groups[r.Rule.Peer] = &model.Group{ID: r.Rule.Peer, Tenant: v.Tenant, Name: r.PeerName}
			}
		}
	}
}
