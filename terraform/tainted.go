package main

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/tfsdk"
	"github.com/hashicorp/terraform-plugin-go/tfprotov6"
)

// Terraform plans a tainted resource as a create, and says nothing of the destroy that goes with it.
// But it loads every resource just before it plans it. So one that is loaded before a create, and never planned, is tainted.

// planFollowsWithin is how long Terraform may take from one call to the next that it leads to. A resource that is not planned so soon after its load counts as tainted, until it is.
const planFollowsWithin = 2 * time.Second

// unplanned has the resources of one type that Terraform has loaded, and has made no further call for.
type unplanned struct {
	mu        sync.Mutex
	resources map[string]*loaded // by the Resource of their steps
	// taken has those of them that have counted as tainted.
	taken sync.Map
}

type loaded struct {
	destroy step
	at      time.Time
	called  chan struct{}
}

// add takes the steps that a resource's destroy would have. So does remove.
func (u *unplanned) add(destroy []step) {
	u.remove(destroy)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.resources == nil {
		u.resources = map[string]*loaded{}
	}
	for _, s := range destroy {
		if s.Resource != "" {
			u.resources[s.Resource] = &loaded{s, time.Now(), make(chan struct{})}
		}
	}
}

func (u *unplanned) remove(destroy []step) (found bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range destroy {
		if r := u.resources[s.Resource]; r != nil {
			delete(u.resources, s.Resource)
			close(r.called)
			found = true
		}
	}
	return found
}

// takeTainted is for the plan of a create. It returns the destroys that may go with that, each of them once.
func (u *unplanned) takeTainted(ctx context.Context) (destroys []step) {
	u.mu.Lock()
	waiting := maps.Clone(u.resources)
	u.mu.Unlock()
	for _, r := range waiting {
		select {
		case <-r.called:
		case <-ctx.Done():
		case <-time.After(time.Until(r.at.Add(planFollowsWithin))):
			if u.remove([]step{r.destroy}) {
				u.taken.Store(r.destroy.Resource, true)
				destroys = append(destroys, r.destroy)
			}
		}
	}
	return destroys
}

// retract is for a resource that is planned with no change. If it has counted as tainted, this returns an empty step to take its destroy's place.
func (u *unplanned) retract(destroy []step) (empty []step) {
	for _, s := range destroy {
		if _, was := u.taken.LoadAndDelete(s.Resource); was {
			empty = append(empty, step{Resource: s.Resource})
		}
	}
	return empty
}

// loadWatcher shows each resource type the states that Terraform loads. With -refresh=false no other call has a tainted one, and the framework answers this one by itself.
type loadWatcher struct {
	tfprotov6.ProviderServer
	types map[string]resourceType
}

func (w loadWatcher) UpgradeResourceState(ctx context.Context, in *tfprotov6.UpgradeResourceStateRequest) (*tfprotov6.UpgradeResourceStateResponse, error) {
	out, err := w.ProviderServer.UpgradeResourceState(ctx, in)
	if err == nil && out.UpgradedState != nil {
		err = w.types[in.TypeName].noteLoaded(ctx, out.UpgradedState)
	}
	return out, err
}

func (r *managed[M, P]) noteLoaded(ctx context.Context, encoded *tfprotov6.DynamicValue) (err error) {
	state := tfsdk.State{Schema: schemaOf[M, P]()}
	if state.Raw, err = encoded.Unmarshal(state.Schema.Type().TerraformType(ctx)); err != nil {
		return err
	}
	if was := new(M); !state.Get(ctx, was).HasError() { // Otherwise its plan fails, or it is tainted and its destroy does.
		r.unplanned.add(stepsOf(nil, was, ""))
	}
	return nil
}
