package main

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

// States of earlier releases are converted here, as each resource is loaded. Release 0.2.3 had no provider.
// The framework drops the attributes that have gone, owner and down, and leaves the new ones null. What those need
// is on the cluster or in the private state, and a schema's upgrader can reach neither.

// migrator is a model that an earlier release stored in another form. It leaves the present form, and an import, alone.
type migrator interface {
	migrate(context.Context, *connection) error
}

// tenantKey holds the tenant in the private state of release 0.3.0.
const tenantKey = "owner"

func migrateTenant(ctx context.Context, m *common, private privateState) diag.Diagnostics {
	noted, diagnostics := private.GetKey(ctx, tenantKey)
	if noted != nil {
		var tenant string
		report(&diagnostics, "Cannot read the state", json.Unmarshal(noted, &tenant))
		m.Tenant = types.StringValue(tenant)
	}
	return diagnostics
}

// migrate adopts the group's own set, which is what the cluster has made of the rules that it had.
func (s *ruleSet) migrate(ctx context.Context, c *connection) error {
	if !s.SetID.IsNull() || s.Group.IsNull() {
		return nil
	}
	// The id follows from the state alone, since a run may move the rules to that set and then die before it saves another.
	s.SetID, s.Adopted = types.StringValue("rs-"+digest(s.ID.ValueString())[:16]), types.StringValue(string(client.OwnRuleSet))
	peers := map[string]client.GroupID{}
	for _, r := range s.parse() {
		name := peerName(r)
		if name == "" || peers[name] != "" {
			continue
		}
		peer, err := c.Group(ctx, r.PeerGroup)
		if isMissing(err) || c.groupNames.has(name) { // Only a refresh can tell which group it was.
			return nil
		}
		if err != nil {
			return err
		}
		peers[name] = peer.ID
	}
	s.PeerIDs = mapOf(peers)
	return nil
}

// settleOld is settle for a create of release 0.3.1, which wrote to the group's own set if it arrived.
func (s *ruleSet) settleOld(ctx context.Context, c *call, arrived bool) error {
	if !arrived {
		return errMissing
	}
	g, err := c.Group(ctx, client.GroupID(s.Group.ValueString()))
	if err == nil {
		s.ID = types.StringValue(string(g.ID))
	}
	return err
}

// migrate works out the groups' ids, which release 0.3.0 did not store. A group that is gone has no member.
func (v *vm) migrate(ctx context.Context, c *connection) error {
	if !v.GroupIDs.IsNull() || v.Groups.IsNull() {
		return nil
	}
	var ids []string
	for _, ref := range v.groups() {
		found, err := resolve(ctx, c, []client.GroupID{ref})
		if err != nil && !isMissing(err) {
			return err
		}
		ids = append(ids, found...)
	}
	slices.Sort(ids)
	v.GroupIDs = setOf(slices.Compact(ids))
	return nil
}

// migrate notes the VM that has the address, which release 0.3.0 did not store.
func (f *floatingAddress) migrate(ctx context.Context, c *connection) error {
	if !f.VMID.IsNull() || f.VM.ValueString() == "" || f.isUnanswered() {
		return nil
	}
	held, err := c.FloatingAddress(ctx, f.ID.ValueString())
	if err == nil {
		f.VMID = text(types.StringNull(), string(held.VM))
	}
	if isMissing(err) {
		return nil
	}
	return err
}

// migrate drops the negative number that release 0.5.0 stored for a limit in doubt. A refresh finds that limit if it was set.
func (l *vmLimits) migrate(context.Context, *connection) error {
	for _, limit := range l.limits() {
		if limit.ValueInt64() < 0 {
			*limit = types.Int64Null()
		}
	}
	return nil
}
