package bench

import (
	"context"
	"net/netip"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// sharedRange begins where the pools do, so its VMs have the addresses of other tenants', and rules mean for them what they mean for those.
var sharedRange = prefix(workload.PoolBase, 8)

func (r *run) rangesOf(t workload.TenantIx) []string {
	if int(t) >= r.spec.Tenants.Ranged {
		return nil
	}
	return []string{sharedRange.String()}
}

// appendRanges adds them as the record has them.
func appendRanges(facts []record.Edit, ranges []string) []record.Edit {
	for _, cidr := range ranges {
		if network, err := netip.ParsePrefix(cidr); err == nil { // The checker misses any other.
			facts = append(facts, record.EntryEdit(record.AddRule, record.Ranges, record.PrefixOf(network)))
		}
	}
	return facts
}

func appendReadRanges(ctx context.Context, facts []record.Edit, api *client.TenantClient) ([]record.Edit, error) {
	tenant, err := api.Get(ctx)
	if err != nil {
		return nil, err
	}
	return appendRanges(facts, tenant.Ranges), nil
}
