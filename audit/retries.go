package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/client"
)

// repeat sends a write again under its key, which must give the same verdict, even if that was a refusal.
func (a *audit) repeat(ctx context.Context, c *change) {
	again, refused := a.submit(ctx, a.callerOf(c).Tenant(a.tenants[c.Tenant].id), c.Edits, c.Key, client.NoWait())
	again = cmp.Or(again, &client.Change{})
	a.answer(idempotent, fmt.Sprint(c.Key, ", asked at ", c.Asked, ", again at ", now()), outcomeText(c.Version, c.Results, c.Refused), outcomeText(again.Version, again.Results, refused))
}

// outcome is what a change's wait gave at the time, and what is said of that change once the run is over.
type outcome struct {
	Version     client.Version
	FailedVM    bool
	Waits       []client.Code // at each controller
	TrailFailed bool
}

// tryOldWrites repeats writes from all through the run, and waits for them again at every controller. It takes each whose VM failed.
func (a *audit) tryOldWrites(ctx context.Context) error {
	const samples = 300
	failed := map[client.Version]bool{}
	for _, t := range a.tenants {
		for entry, err := range a.operator.Tenant(t.id).Audit(ctx, client.AuditQuery{}) {
			if err != nil {
				return err
			}
			failed[entry.Version] = entry.Failure != ""
		}
	}
	var changes []*change
	a.note(func(r *record) { changes = r.Changes })
	for n, c := range changes {
		if n%(len(changes)/samples+1) != 0 && !c.FailedVM {
			continue
		}
		a.repeat(ctx, c)
		if c.Version == 0 {
			continue
		}
		o := outcome{Version: c.Version, FailedVM: c.FailedVM, TrailFailed: failed[c.Version]}
		for _, direct := range a.direct {
			_, err := direct.Wait(ctx, &client.Change{Tenant: a.tenants[c.Tenant].id, Version: c.Version, Stage: client.Committed})
			o.Waits = append(o.Waits, client.CodeOf(err))
		}
		a.note(func(r *record) { r.Outcomes = append(r.Outcomes, o) })
	}
	return ctx.Err()
}

// outcomes checks that every controller's wait agrees with the trail. A VM that failed may have started since, but a success is final.
func (c *checker) outcomes() {
	for _, o := range c.Outcomes {
		var want client.Code
		if o.TrailFailed {
			want = client.CodeVMFailed
		}
		c.expect(outcomesKept, len(without(o.Waits, want)) == 0 && (o.FailedVM || !o.TrailFailed), func() string { return fmt.Sprintf("%+v", o) })
	}
}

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

// outcomeText follows the results' pointers.
func outcomeText(v client.Version, results []client.EditResult, refused client.Code) string {
	text, _ := json.Marshal(results) // They have just been read from JSON.
	return fmt.Sprint(v, " ", string(text), " ", refused)
}
