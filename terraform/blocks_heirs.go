package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// One plan may take a block from one resource and give it to another, its heir. Terraform applies the two in no order, and the heir may fail.
// So if the giver comes first, the change that lifts its blocks also puts those that take their place into the heir's interim set.

type blockHeirs struct {
	// plans has, for each set, the id of the last plan of this run that came to it.
	plans runFolder
	// shownBy has the plan before that. An apply plans each update and each deposed object again, and passes them nothing of the plan that the user saw.
	shownBy sync.Map

	// mu is held from a step's first look at an interim set until its change is committed.
	mu sync.Mutex
	// served are the interim sets whose resources have been applied, and so would never empty them again.
	served []string
	// inDoubt are those whose resources' updates got no answer, and so may have been applied.
	inDoubt []string
	// outage words the last failure to get any verdict from the cluster, and gaveUpAt is its time.
	outage   string
	gaveUpAt time.Time
}

// noteGains notes the blocks that a plan gives to the resource, or makes last longer.
func (s *blockSet) noteGains(plan planID, had blocksByFlows) error {
	if !s.isKnown() {
		return nil
	}
	gains := s.listed()
	maps.DeleteFunc(gains, func(flows policy.Block, b client.Block) bool {
		former, wasListed := had[flows]
		return wasListed && !outlasts(b.Expires, former.Expires)
	})
	note, err := json.Marshal(s.interim().list(undescribed(gains.except(nil))))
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

// waitingFor returns, for each heir that has yet to be applied, the new blocks that deny some of what the lifted blocks deny.
// Its others may not fit the quota until their own givers have gone. It leaves out the giver's own interim set. The caller holds mu.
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
		heir := notes[file]
		name := fullName(heir.By, string(heir.Set))
		heir.Blocks = slices.DeleteFunc(heir.Blocks, func(b client.Block) bool { return !slices.ContainsFunc(freed, overlaps(flowsOf(b))) })
		if len(heir.Blocks) == 0 || name == fullName(own.By, string(own.Set)) || slices.Contains(h.served, name) {
			continue
		}
		if slices.Contains(h.inDoubt, name) {
			return nil, errors.New("the blocks are left as they are, since the update of the palisade_blocks that takes them over got no answer: apply again")
		}
		heirs = append(heirs, heir)
	}
	return heirs, err
}

func overlaps(a policy.Block) func(policy.Block) bool {
	return func(b policy.Block) bool {
		return (a.CIDR.Covers(b.CIDR) || b.CIDR.Covers(a.CIDR)) && a.Direction&b.Direction != 0 &&
			(a.Proto == policy.AnyProto || b.Proto == policy.AnyProto || a.Proto == b.Proto && a.Lo <= b.Hi && b.Lo <= a.Hi)
	}
}

// alone runs a step under mu. Steps that have waited behind one which gave up on the cluster have waited out the same outage, and fail with it.
func (h *blockHeirs) alone(arrived time.Time, step func() (*client.Change, error)) (*client.Change, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.gaveUpAt.After(arrived) {
		return nil, fmt.Errorf("nothing was sent, since the change of blocks before this one failed: %s", h.outage)
	}
	change, err := step()
	if code := client.CodeOf(err); code == client.CodeUnavailable || code == client.CodeOverloaded {
		h.outage, h.gaveUpAt = err.Error(), time.Now()
	}
	return change, err
}

// inTurn commits one step while no other does, and then waits for hosts. A step with nothing to do returns no change.
func (h *blockHeirs) inTurn(ctx context.Context, c *call, step func() (*client.Change, error)) error {
	change, err := h.alone(time.Now(), step)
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
		} else if _, mayBeMade := errors.AsType[unansweredError](err); mayBeMade {
			h.inDoubt = append(h.inDoubt, s.interim().fullName())
		}
		return change, err
	})
}
