package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// Every VM is in timedGroup, and may send to timedPort. Only a rule that expires lets that in, and nothing removes it,
// so packets meet each end of that rule.
const (
	timedGroup client.GroupID = "fleeting"
	timedPort  uint16         = 4998
)

func timedPortRule(way client.Direction) client.Rule {
	return client.Rule{Direction: way, Protocol: client.UDP, Ports: client.Ports(fmt.Sprint(timedPort)), PeerGroup: timedGroup}
}

// openTimedPort opens it for a time, which may extend or shorten an earlier one.
func (a *audit) openTimedPort(ctx context.Context, t *tenant, life time.Duration) {
	r := timedPortRule(client.Ingress)
	r.Term = client.For(life)
	a.commit(ctx, t, client.Edit{AddRule: &client.AddRule{Group: timedGroup, Rule: r}})
}

func (a *audit) keepExpiring(ctx, load context.Context, t *tenant, rng *rand.Rand) {
	for sleep(load, time.Duration(rng.Int64N(int64(pick(rng, []time.Duration{long / 2, ages}))))) {
		a.openTimedPort(ctx, t, time.Duration(2+rng.IntN(20))*time.Second)
	}
}

// openTimedPorts gives every tenant a rule that will end soon.
func (a *audit) openTimedPorts(ctx context.Context) error {
	for _, t := range a.tenants {
		a.openTimedPort(ctx, t, long)
	}
	return wait(slack)
}

// tryExpired looks for rules and blocks that are still listed, long after the last one's end.
func (a *audit) tryExpired(ctx context.Context) error {
	for _, t := range a.tenants {
		groups, err1 := client.All(a.operator.Tenant(t.id).Groups(ctx))
		blocks, err2 := client.All(a.operator.Tenant(t.id).Blocks(ctx, client.BlockFilter{}))
		if err := errors.Join(err1, err2); err != nil {
			return err
		}
		a.answer(timelyExpiry, t.name+"'s blocks that have an end", "[]", fmt.Sprint(slices.DeleteFunc(blocks, func(b client.Block) bool { return b.Term == client.Term{} })))
		for _, g := range groups {
			a.answer(timelyExpiry, t.name+"'s rules that have an end", "[]", fmt.Sprint(slices.DeleteFunc(g.Rules, func(r client.Rule) bool { return r.Term == client.Term{} })))
		}
	}
	return nil
}
