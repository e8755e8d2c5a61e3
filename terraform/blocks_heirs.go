package main

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// One plan may take a block from one resource and give it to another, its heir. Terraform applies the two in no order, and the heir may fail.
// So if the giver comes first, the change that lifts its blocks also puts the heir's new ones into the heir's interim set.

type blockHeirs struct {
	// plans has, for each set, the id of the last plan of this run that came to it.
	plans runFolder
	// shownBy has the plan before that. An apply plans each update and each deposed object again, and passes them nothing of the plan that the user saw.
	shownBy sync.Map

	// mu is held from a step's first look at an interim set until its change is committed.
	mu sync.Mutex
	// served are the interim sets whose resources have been applied, and so would never empty them again.
	served []string
}

// noteGains notes the blocks that a plan gives to the resource.
func (s *blockSet) noteGains(plan planID, had blocksByFlows) error {
	if !s.isKnown() {
		return nil
	}
	note, err := json.Marshal(s.interim().list(undescribed(s.listed().except(had))))
	if err != nil {
		return err
	}
	return plan.folder().write(plan.folder().file(string(note)), note)
}

// see notes that a plan has come to a set.
func (h *blockHeirs) see(plan planID, s *blockSet) error {
	file := h.plans.file(s.fullName())
	earlier, _ := noteIn[planID](file)
	h.shownBy.LoadOrStore(s.fullName(), earlier)
	return h.plans.writeNote(file, plan)
}

// planOf is empty unless the apply has planned a set's step again, and the same run has made the first plan.
func (h *blockHeirs) planOf(s *blockSet) planID {
	shown, _ := h.shownBy.Load(s.fullName())
	plan, _ := shown.(planID)
	return plan
}

// waitingFor returns the new blocks of each heir that has yet to be applied, and is to deny some of what the lifted blocks deny.
// It leaves out the giver's own interim set. The caller holds mu.
func (h *blockHeirs) waitingFor(plan planID, lifted []client.Block, own client.BlockList) (heirs []client.BlockList, _ error) {
	if plan == "" {
		return nil, nil
	}
	notes, err := notesIn[client.BlockList](plan.folder())
	var freed []policy.Block
	for _, b := range lifted {
		freed = append(freed, flowsOf(b))
	}
	for _, file := range slices.Sorted(maps.Keys(notes)) {
		if heir := notes[file]; (heir.By != own.By || heir.Set != own.Set) && !slices.Contains(h.served, fullName(heir.By, string(heir.Set))) &&
			slices.ContainsFunc(heir.Blocks, func(b client.Block) bool { return slices.ContainsFunc(freed, overlaps(flowsOf(b))) }) {
			heirs = append(heirs, heir)
		}
	}
	return heirs, err
}

func overlaps(a policy.Block) func(policy.Block) bool {
	return func(b policy.Block) bool {
		return (a.CIDR.Covers(b.CIDR) || b.CIDR.Covers(a.CIDR)) && a.Direction&b.Direction != 0 &&
			(a.Proto == policy.AnyProto || b.Proto == policy.AnyProto || a.Proto == b.Proto && a.Lo <= b.Hi && b.Lo <= a.Hi)
	}
}

// inTurn commits one step while no other does, and then waits for hosts. A step with nothing to do returns no change.
func (h *blockHeirs) inTurn(ctx context.Context, c *call, step func() (*client.Change, error)) error {
	h.mu.Lock()
	change, err := step()
	h.mu.Unlock()
	switch {
	case err != nil:
		return err
	case change == nil:
		return c.awaitEnforced(ctx)
	}
	_, err = c.cluster.Wait(ctx, change)
	return err
}

// serve is inTurn for the create or update of a resource.
func (h *blockHeirs) serve(ctx context.Context, c *call, s *blockSet, step func() (*client.Change, error)) error {
	return h.inTurn(ctx, c, func() (*client.Change, error) {
		change, err := step()
		if err == nil {
			h.served = append(h.served, s.interim().fullName())
		}
		return change, err
	})
}
