package history

import (
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// NAT returns the address as which a VM's host masqueraded it, or zero if that is not known.
func (p *Past) NAT(ctx context.Context, t id.Tenant, v id.VM) (addr policy.Addr) {
	name := p.hostName(ctx, t, v)
	if name == "" {
		return 0
	}
	gained := map[policy.Addr]bool{} // by some machine: releases before 0.5.0 did not record which
	p.since(ctx, Machines, func(st *store.View) {
		if h, exists := st.HostNamed(name); exists {
			addr = st.Ledger().Host(h.ID).NAT
		}
	}, func(r *model.Record) bool {
		if r.Machines.Host == name {
			addr = r.Machines.FormerNAT
			return false
		}
		for _, m := range r.Machines.Came {
			gained[m.Addr] = gained[m.Addr] || r.Machines.Host == "" && !slices.Contains(r.Machines.Left, m)
		}
		return true
	})
	if gained[addr] {
		return 0
	}
	return addr
}

// hostName is empty if the VM then moved or ended under a release before 0.4.0, which did not record its host.
func (p *Past) hostName(ctx context.Context, t id.Tenant, v id.VM) (name string) {
	p.since(ctx, VM(t, v), func(st *store.View) {
		if now := st.VM(t, model.VMRef{ID: v}); now != nil {
			h, _ := st.Host(now.Host)
			name = h.Name
		}
	}, func(r *model.Record) bool {
		c := changeOf(r, v)
		if c == nil {
			return true
		}
		switch i := slices.IndexFunc(c.Values, func(value model.Value) bool { return value.Name == model.ValueHost }); {
		case i >= 0:
			name = c.Values[i].From
		case c.After == nil || slices.Contains(c.Did, "move"):
			name = ""
		default:
			return true
		}
		return false
	})
	return name
}
