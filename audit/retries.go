package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/client"
)

// tryLateRetries repeats writes after the VM that they name has gone, and its name has passed to another.
func (a *audit) tryLateRetries(ctx context.Context) error {
	made, err := a.operator.CreateTenant(ctx, client.TenantSpec{Name: "late"})
	if err != nil {
		return err
	}
	api := a.operator.Tenant(made.ID)
	create := client.Edit{CreateVM: &client.VMSpec{Name: "phoenix"}}
	edits := []client.Edit{create, {StopVM: "phoenix"}, {StartVM: "phoenix"}, {DeleteVM: "phoenix"}, create}
	answers := make([]string, len(edits))
	for round := range 2 {
		for i, edit := range edits {
			key := fmt.Sprint("late-", i)
			got, err := api.Change(ctx, []client.Edit{edit}, client.IdempotencyKey(key))
			if got == nil {
				return err
			}
			if text := fmt.Sprint(got.Version, got.Results, err); round == 0 {
				answers[i] = text
			} else {
				a.answer(idempotent, key+" again", answers[i], text)
			}
		}
	}
	return nil
}

// tryLateAttempts leaves the first attempts of writes in a frozen controller, while their retries
// are refused by another. It then removes the cause of the refusal, and wakes the controller.
func (a *audit) tryLateAttempts(ctx context.Context) error {
	made, err := a.operator.CreateTenant(ctx, client.TenantSpec{Name: "haunted"})
	if err != nil {
		return err
	}
	controllers, err := a.leaderFirst(ctx)
	if err != nil {
		return err
	}
	api, follower := a.operator.Tenant(made.ID), controllers[1]
	if err := follower.pause(); err != nil {
		return err
	}
	var writes sync.WaitGroup
	refusals := make([]client.Code, 300)
	for i := range refusals {
		writes.Go(func() {
			rule := client.Rule{Direction: client.Ingress, Protocol: client.Any, PeerGroup: "later"}
			spec := &client.GroupSpec{Name: fmt.Sprint("ghost-", i), Rules: []client.Rule{rule}}
			_, refusals[i] = a.submit(ctx, api, []client.Edit{{CreateGroup: spec}}, spec.Name, client.NoWait())
		})
	}
	writes.Wait()
	_, err = api.CreateGroup(ctx, client.GroupSpec{Name: "later"})
	if err := errors.Join(err, follower.resume(), wait(healing), a.awaitHealth(ctx)); err != nil {
		return err
	}
	groups, err := client.All(api.Groups(ctx))
	for i, refusal := range refusals {
		name := fmt.Sprint("ghost-", i)
		exists := slices.ContainsFunc(groups, func(g client.Group) bool { return g.Name == name })
		a.answer(refusalsHold, name+"'s verdict, and whether it exists", "not_found false", fmt.Sprint(refusal, " ", exists))
	}
	return err
}
