package history

import (
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// entriesOf finds changes to an address list.
func entriesOf(t id.Tenant, list id.Group) Key {
	return Key{kind: listKey, tenant: t, number: uint64(list)}
}

// Entries returns those of an address list that held any of some addresses.
func (p *Past) Entries(ctx context.Context, t id.Tenant, list id.Group, addrs []policy.Addr) policy.Networks {
	var present policy.Networks
	var then []policy.Prefix
	seen := map[policy.Prefix]bool{}
	note := func(entries policy.Networks, wasThere bool) {
		for entry := range entries.All {
			if slices.ContainsFunc(addrs, entry.Contains) && !seen[entry] {
				if seen[entry] = true; wasThere {
					then = append(then, entry)
				}
			}
		}
	}
	p.since(ctx, entriesOf(t, list), func(st *store.View) { present = st.FindList(list).EntriesOrNone() }, func(r *model.Record) bool {
		for _, c := range r.Lists {
			if c.ID == list && c.Before != nil {
				present = *c.Before
				return false
			} else if c.ID == list {
				note(c.Removed, true)
				note(c.Added, false)
			}
		}
		return true
	})
	note(present, true)
	return policy.NetworksOf(then...)
}
