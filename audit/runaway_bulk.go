package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// Beside its small writes, the runaway makes the largest requests that its quotas allow.
const (
	bulkGroups, bulkSets, bulkRules, bulkBlocks = 10, 15, 398, 9000
	// bulkCallers make each kind of request at once.
	bulkCallers = 2
	// All the rules that are sent within one such period end at one instant, a period after it.
	sharedEnds = 2 * time.Second
)

func bulkGroup(i int) client.GroupID { return client.GroupID(fmt.Sprint("bulk", i%bulkGroups)) }

// farAway is a network that no packet of the audit has to do with.
func farAway(i int) string {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{12, byte(i >> 16), byte(i >> 8), byte(i)}), 32).String()
}

// fullSets replaces one set of each group.
func fullSets(n int, term client.Term) (edits []client.Edit) {
	rules := make([]client.Rule, bulkRules/2)
	for i := range rules {
		rules[i] = client.Rule{Direction: client.Egress, Protocol: client.TCP, Ports: "443", CIDR: farAway(i), Term: term}
		if term != (client.Term{}) { // No lasting set holds these, so their end is work for the hosts.
			rules[i].Direction = client.Ingress
		}
	}
	for g := range bulkGroups {
		edits = append(edits, client.Edit{PutRuleSet: &client.PutRuleSet{Group: bulkGroup(g), Set: client.RuleSetID(fmt.Sprint("s", n)), RuleSetSpec: client.RuleSetSpec{Rules: rules}}})
	}
	return edits
}

func errorOf[T any](_ T, err error) error { return err }

// bulkRequests each make their nth request.
var bulkRequests = map[string]func(ctx context.Context, api *client.TenantClient, n int) error{
	"rule sets": func(ctx context.Context, api *client.TenantClient, n int) error {
		return errorOf(api.Change(ctx, fullSets(1+n%(bulkSets-1), client.Term{}), client.NoWait()))
	},
	"shared ends": func(ctx context.Context, api *client.TenantClient, _ int) error {
		end := time.Now().Truncate(sharedEnds).Add(2 * sharedEnds)
		_, err := api.Change(ctx, fullSets(0, client.Term{Expires: end}), client.NoWait())
		if err == nil {
			time.Sleep(time.Until(end) + slack) // or the next would put that end off
		}
		return err
	},
	"lists of blocks": func(ctx context.Context, api *client.TenantClient, n int) error {
		list := client.BlockList{Set: "feed", Blocks: make([]client.Block, bulkBlocks)}
		for i := range list.Blocks {
			list.Blocks[i].CIDR = farAway(n*bulkBlocks + i)
		}
		return errorOf(api.SetBlocks(ctx, list, client.NoWait()))
	},
	"exports": func(ctx context.Context, api *client.TenantClient, _ int) error { return errorOf(api.Export(ctx)) },
	"previews": func(ctx context.Context, api *client.TenantClient, _ int) error {
		return errorOf(api.Preview(ctx, fullSets(0, client.For(time.Hour))))
	},
	"trails": func(ctx context.Context, api *client.TenantClient, n int) error {
		return errorOf(client.All(api.Audit(ctx, client.AuditQuery{Group: bulkGroup(n)})))
	},
}

// bulkTally is how one kind of request fared.
type bulkTally struct {
	Served, Refused int
	Failure         string // a verdict that no overload or election explains
	broken          []*brokenList
}

// floodInBulk goes on past until with any kind that has yet to be served, so that a run has tried them all.
func floodInBulk(api *client.Client, until time.Time) map[string]*bulkTally {
	ctx, cancel := context.WithDeadline(context.Background(), until.Add(ages))
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	tallies := map[string]*bulkTally{}
	requests := maps.Clone(bulkRequests)
	requests["lists of groups"] = func(ctx context.Context, _ *client.TenantClient, _ int) error { return listGroups(ctx, api) }
	for kind, send := range requests {
		t := &bulkTally{}
		tallies[kind] = t
		goesOn := func(err error) bool {
			list, broke := errors.AsType[*brokenList](err)
			mu.Lock()
			defer mu.Unlock()
			switch code := client.CodeOf(err); {
			case err == nil:
				t.Served++
			case broke:
				t.Refused, t.broken = t.Refused+1, append(t.broken, list)
			case ctx.Err() == nil && (transient(code) || code == client.CodeWindowFull):
				t.Refused++
			default:
				t.Failure = err.Error()
			}
			return t.Failure == "" && (t.Served == 0 || time.Now().Before(until))
		}
		for first := range bulkCallers {
			all.Go(func() {
				for n := first; goesOn(send(ctx, api.Tenant(client.Self), n)); {
					n += bulkCallers
				}
			})
		}
	}
	all.Wait()
	return tallies
}

func bulkAnswers(tallies map[string]*bulkTally) (answers []answer) {
	for kind, t := range tallies {
		log.Printf("the runaway had %d %s served, and %d refused", t.Served, kind, t.Refused)
		answers = append(answers, answer{recovers, "the runaway's " + kind + ": whether any was served, and any error but a refusal",
			`true ""`, fmt.Sprintf("%t %q", t.Served > 0, t.Failure)})
	}
	return answers
}
