package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

func (n *names) apiBlock(e workload.Edit) client.BlockList {
	r := n.apiRule(e.Block.Rule)
	if e.Block.Both {
		r.Direction = client.Both
	}
	return client.BlockList{Blocks: []client.Block{{Direction: r.Direction, Protocol: r.Protocol, Ports: r.Ports, CIDR: r.CIDR, Term: apiTerm(e.TTL)}}, CoverOwnVMs: true}
}

func (n *names) readBlock(op record.Op, b client.Block) (record.Edit, error) {
	rule, err := n.readRule(client.Rule{Direction: b.Direction, Protocol: b.Protocol, Ports: b.Ports, CIDR: b.CIDR})
	rule.Both = b.Direction == client.Both
	return record.Edit{Op: op, Group: record.Blocks, Rule: rule}, err
}

func (n *names) appendReadBlocks(ctx context.Context, facts []record.Edit, api *client.TenantClient) ([]record.Edit, error) {
	for b, err := range api.Blocks(ctx, client.BlockFilter{Set: client.OwnRuleSet}) {
		if err != nil {
			return nil, err
		}
		fact, err := n.readBlock(record.AddRule, b)
		if err != nil {
			return nil, err
		}
		facts = append(facts, fact)
	}
	return facts, nil
}

// loadBlocks gives a tenant its list of outside addresses. No probe has one of those, so they are in a set that the record leaves out.
func (r *run) loadBlocks(ctx context.Context, api *client.TenantClient, t workload.TenantIx) error {
	if int(t) >= len(r.spec.Tenants.Blocked) {
		return nil
	}
	const first, spacing = 16 << 24, 262_147
	list := client.BlockList{By: client.RoleTenant, Set: "listed"}
	for i := range r.spec.Tenants.Blocked[t] {
		list.Blocks = append(list.Blocks, client.Block{CIDR: prefix(first+uint32(i)*spacing, 32).String()})
	}
	_, err := api.SetBlocks(ctx, list, client.NoWait())
	return err
}

// timeOfDay converts a time of the record, and recordTime converts back.
func timeOfDay(t record.Time) time.Time  { return time.Now().Add(t.Sub(fleet.Now())) }
func recordTime(t time.Time) record.Time { return fleet.Now().Add(time.Until(t)) }

func apiTerm(ttl time.Duration) client.Term {
	if ttl == 0 {
		return client.Term{}
	}
	return client.For(ttl)
}

// readExpiries waits until the cluster has removed all that was to expire, and adds those changes to the record.
// Only the trail has them, and the time from which each life counts.
func (r *run) readExpiries(ctx context.Context, rec *record.Record) error {
	timed := make([]map[record.Version]*record.Change, len(r.world.Tenants))
	for i := range rec.Changes {
		if c := &rec.Changes[i]; c.Outcome != record.Refused && len(c.Edits) > 0 && c.Edits[0].Rule.Life != 0 {
			if timed[c.Tenant-1] == nil {
				timed[c.Tenant-1] = map[record.Version]*record.Change{}
			}
			timed[c.Tenant-1][c.Version] = c
			sleep(ctx, c.Answered.Add(c.Edits[0].Rule.Life).Sub(fleet.Now()))
		}
	}
	found := make([][]record.Change, len(timed))
	err := forEach(ctx, len(timed), r.tenantsAtOnce(), func(ctx context.Context, t int) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		for ; timed[t] != nil; sleep(ctx, time.Second/4) {
			changes, left, err := r.readTrail(ctx, workload.TenantIx(t), timed[t])
			if err != nil {
				return fmt.Errorf("wait for the rules and blocks of tenant %d to expire: %w", t+1, err)
			}
			if left == 0 {
				found[t] = changes
				break
			}
		}
		return nil
	})
	rec.Changes = append(rec.Changes, slices.Concat(found...)...)
	return err
}

// clockError is how far the controllers' time of day may be from this machine's.
const clockError = 20 * time.Millisecond

// readTrail returns a tenant's confirmed expiries, and how many more rules and blocks have been given an end than those remove.
// It gives the timed changes their ends.
func (r *run) readTrail(ctx context.Context, t workload.TenantIx, timed map[record.Version]*record.Change) (changes []record.Change, left int, _ error) {
	for entry, err := range r.names.asOperator[t].Audit(ctx, client.AuditQuery{Since: timeOfDay(r.start).Add(-clockError)}) {
		if err != nil {
			return nil, 0, err
		}
		c := record.Change{Tenant: tenantNumber(t), Expiry: true, Outcome: record.Enforced, Version: record.Version(entry.Version)}
		if added := timed[c.Version]; added != nil {
			for i, e := range added.Edits {
				added.Edits[i].Rule.Expires = recordTime(entry.At).Add(e.Rule.Life)
			}
		}
		for _, d := range entry.Details {
			if d.Action == "set_rule_expiry" || d.Action == "add_block" && !d.Block.Expires.IsZero() {
				left++
			}
			if d.Expired && entry.EnforcedAt != nil {
				edit, err := r.names.readRemoval(d)
				if err != nil {
					return nil, 0, err
				}
				c.Edits, left = append(c.Edits, edit), left-1
			}
		}
		if c.Edits != nil {
			c.Sent, c.Confirmed = recordTime(entry.At).Add(-clockError), recordTime(*entry.EnforcedAt).Add(clockError)
			c.Due, c.Answered = c.Sent, c.Confirmed
			changes = append(changes, c)
		}
	}
	return changes, left, nil
}

func (n *names) readRemoval(d client.AuditDetail) (record.Edit, error) {
	if d.Block != nil {
		return n.readBlock(record.RemoveRule, *d.Block)
	}
	rule, err := n.readRule(*d.Rule)
	return record.Edit{Op: record.RemoveRule, Group: groupNumber(n.groupOf[d.Group]), Rule: rule}, err
}
