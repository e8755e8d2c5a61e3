package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/id"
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

// datesOf returns those that a state from before 0.7.0 may have for a mark: its present date, and the one that it has if the cluster's date was never set.
func datesOf(mark client.Mark, present time.Time) []time.Time {
	reading, _ := id.ParseMark(string(mark))
	return []time.Time{present, time.UnixMilli(int64(reading))}
}

func datedIdentities(t *client.Tenant) (all []string) {
	for _, created := range datesOf(t.Mark, t.Created) {
		all = append(all, fmt.Sprintf("%s (%s, created %s)", t.Name, t.ID, moment(created).ValueString()))
	}
	return all
}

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

// migrate notes the VM that has the address, which release 0.3.0 did not store, and the mark, which none before 0.7.0 did.
func (f *floatingAddress) migrate(ctx context.Context, c *connection) error {
	lacksVM, lacksMark := f.VMID.IsNull() && f.VM.ValueString() != "", f.Mark.IsNull() && !f.Taken.IsNull()
	if !lacksVM && !lacksMark || f.isUnanswered() {
		return nil
	}
	held, err := c.FloatingAddress(ctx, f.ID.ValueString())
	if isMissing(err) {
		return nil
	}
	if err != nil {
		return err
	}
	if lacksVM {
		f.VMID = text(types.StringNull(), string(held.VM))
	}
	if lacksMark {
		return f.migrateMark(held)
	}
	return nil
}

// migrateMark does not guess. To take the holding for another would leave it attached, and the reverse would release somebody else's.
func (f *floatingAddress) migrateMark(held *client.FloatingAddress) error {
	taken, err := time.Parse(time.RFC3339Nano, f.Taken.ValueString())
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(datesOf(held.Mark, held.Taken), taken.Equal):
		f.Mark = types.StringValue(string(held.Mark))
	case taken.Nanosecond() != held.Taken.Nanosecond(): // A correction moves a date by whole seconds.
		f.Mark = types.StringValue(id.Mark(taken.UnixMilli()).String())
	default:
		return fmt.Errorf("the state says that %s was taken at %s, and the cluster at %s. Either the cluster's date has been corrected, or the address was released and taken again: "+
			"remove the resource from the state, and import the address if it is this resource's", held.Address, f.Taken, moment(held.Taken))
	}
	return nil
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
