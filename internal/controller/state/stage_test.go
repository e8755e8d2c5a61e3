package state

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// plain draws a plain change. Some name another tenant's objects, repeat a request or a key, or are dated long ago.
func (r *randomCommands) plain(tokens map[id.Tenant]TokenID) Command {
	tenants, now := r.tenantNames.Values(), r.ledger.Version()
	t := pick(r.Rand, tenants[:1+r.IntN(len(tenants))])
	c := Command{Change: &Change{Tenant: t}, Request: RequestID{After: now, Nonce: r.Uint64()}, Actor: tokens[t]}
	for len(c.Change.Edits) == 0 || !c.plain() {
		c.Change.Edits = []Edit{r.edit(t), r.edit(t)}[:1+r.IntN(2)]
	}
	c.IdempotencyKey, c.SentAfter = fmt.Sprint(r.Uint64()), new(now-min(now, id.Version(r.IntN(60))))
	switch r.IntN(300) {
	case 0:
		return r.last
	case 1:
		c.IdempotencyKey = r.last.IdempotencyKey
	case 2:
		c.Request = r.last.Request
	case 3:
		c.SentAfter = new(id.Version(r.IntN(int(now))))
	case 4, 5:
		c.Actor = tokens[pick(r.Rand, tenants)]
	case 6, 7, 8, 9, 10, 11:
		if v := pick(r.Rand, r.vms.capture().byID()); v != nil {
			c.Change.Edits = []Edit{{AddMember: &Member{named(DefaultGroupName), VMRef{ID: v.ID}}}}
		}
	case 12, 13, 14, 15, 16, 17:
		c.Change.Edits = []Edit{{AddRule: &AddRule{GroupRef{ID: pick(r.Rand, r.groups.capture().byID()).ID}, allowAll}}}
	}
	r.last = c
	return c
}

func TestStagingChangesNothing(t *testing.T) {
	stagedChanges, outcomes := 0, map[Code]int{}
	for seed := range uint64(6) {
		r := newRandomCommands(t, seed)
		r.receipts.retention = retention{kept: 4 + 6*int(seed%3), keptForFleet: 100, share: 2000 << (2 * seed), budget: 4000 << (2 * seed)}
		r.must(Command{AddPool: &AddPool{Prefix: prefix("10.2.0.0/24")}})
		r.clear(id.Fleet)
		tokens := map[id.Tenant]TokenID{}
		for n := range 12 {
			r.tenant = r.newTenant(fmt.Sprint("tenant", n))
			r.change(createGroup("g0"), createGroup("g1"), createVMs("v", n%4))
			tokens[r.tenant] = r.tenantToken(r.tenant)
		}
		twin := reload(t, r.State)
		twin.receipts.retention = r.receipts.retention
		for range 60 {
			var commands []*Command
			var results []Result
			var events []rollout.Events
			for range 1 + r.IntN(128) {
				c := r.plain(tokens)
				if r.IntN(25) == 0 {
					c = r.next()
				}
				results, events = append(results, r.run(c)), append(events, rollout.Events{})
				events[len(events)-1].Add(r.ledger.Events())
				commands = append(commands, must(Decode(r.log[len(r.log)-1])))
			}
			held, heldBytes := twin.Snapshot(), snapshot(t, twin)
			i := 0
			twin.Prefetch(commands)
			twin.ApplyAll(commands, func(c *Command, got Result) {
				if !reflect.DeepEqual(got, results[i]) {
					t.Fatalf("seed %d: got %+v, and one by one %+v", seed, got, results[i])
				}
				if edits := append([]rollout.Edit(nil), twin.ledger.Events().Edits...); !reflect.DeepEqual(edits, events[i].Edits) {
					t.Fatalf("seed %d: hosts hear %+v, and one by one %+v", seed, edits, events[i].Edits)
				}
				equal(t, "barriers", len(twin.ledger.Events().Barriers), len(events[i].Barriers))
				if i++; got.Err != nil {
					outcomes[got.Err.Code]++
				}
				if len(twin.stage.lanes) > 1 && twin.stage.changes[0].Command != nil {
					stagedChanges++
				}
			})
			var late bytes.Buffer
			if err := held(&late); err != nil || !bytes.Equal(late.Bytes(), heldBytes) || !bytes.Equal(snapshot(t, twin), snapshot(t, r.State)) {
				t.Fatalf("seed %d: the states differ, or a snapshot has changed (%v)", seed, err)
			}
			checkIndexes(t, twin)
		}
	}
	if stagedChanges < 2000 || outcomes[CodeOutdated] == 0 || outcomes[CodeDuplicate] == 0 || outcomes[CodeNotFound] == 0 {
		t.Errorf("only %d changes ran side by side, and the refusals were %v", stagedChanges, outcomes)
	}
	t.Log(stagedChanges, outcomes)
}
