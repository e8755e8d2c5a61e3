package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Terraform replaces a set by a destroy and then a create, which may be refused or never come. So that destroy swaps the old blocks for the new
// ones, which it puts in an interim set, and the create moves them from there to its own.

// interim is named by the configuration, since nothing else reaches both steps. A description may be known only to the second.
func (s *blockSet) interim() *blockSet {
	lines := strings.Join(slices.Sorted(maps.Keys(s.Blocks.Elements())), "\n")
	return &blockSet{By: s.By, Blocks: s.Blocks, SetID: types.StringValue("terraform-next-" + digest(lines)[:16])}
}

func (s *blockSet) isKnown() bool { return !s.Blocks.IsUnknown() && !s.By.IsUnknown() }

// noteForPredecessor is the edit that fills the interim set. It is empty unless the plan knows all of the blocks.
func (s *blockSet) noteForPredecessor(context.Context, *planning) ([]byte, error) {
	if !s.isKnown() {
		return json.Marshal(client.Edit{})
	}
	return json.Marshal(client.Edit{SetBlocks: new(s.interim().list(undescribed(s.listed().except(nil))))})
}

// successorIn reads the note for the destroy that begins a replacement.
func successorIn(note []byte) (*client.BlockList, error) {
	var next client.Edit
	if err := json.Unmarshal(note, &next); err != nil || next.SetBlocks != nil {
		return next.SetBlocks, err
	}
	return nil, errors.New("the blocks are left as they are, since the plan did not know all of their replacement, which might be refused: " +
		"give the resource create_before_destroy = true in its lifecycle, or first apply what it depends on, with -target")
}

// handOver commits the edits, if there are any, and fills the interim sets in the same change.
func handOver(ctx context.Context, c *call, edits []client.Edit, interims []client.BlockList) (*client.Change, error) {
	var commands []string
	for _, list := range interims {
		if list.Blocks = slices.DeleteFunc(list.Blocks, func(b client.Block) bool { return isOver(b.Term) }); len(list.Blocks) > 0 {
			edits = append(edits, client.Edit{AddBlocks: &client.AddBlocks{BlockList: list}})
			commands = append(commands, fmt.Sprintf("palisade block replace --set %s --by %s --empty", list.Set, list.By))
		}
	}
	if edits == nil {
		return nil, nil
	}
	change, err := c.submit(ctx, edits...)
	if commands == nil {
		return change, err
	}
	if _, mayBeMade := errors.AsType[unansweredError](err); err != nil && !mayBeMade {
		return nil, fmt.Errorf("%w\n\nThe blocks are left as they are, since those that take their place could not be made", err)
	}
	c.warn("Blocks are in force before their resource has them", "If this apply does not make or update that palisade_blocks, they stay. "+
		"Then apply again, or lift them with: %s", strings.Join(commands, "; "))
	return change, err
}

// takeOver returns the edits that empty the interim set, if there is one, and the listed blocks that they take from it.
func (s *blockSet) takeOver(ctx context.Context, c *connection) ([]client.Edit, []client.Block, error) {
	interim := s.interim()
	held, err := interim.held(ctx, c)
	if len(held) == 0 {
		return nil, nil, err
	}
	taken := s.listed()
	maps.DeleteFunc(taken, func(flows policy.Block, _ client.Block) bool {
		_, isHeld := held[flows]
		return !isHeld
	})
	return []client.Edit{{SetBlocks: new(interim.list(held.except(taken)))}}, taken.except(nil), nil
}

// blockReplacements has a file for each set that the plan in hand replaces. Sets that fit the quota one by one may not fit together.
type blockReplacements struct{ runFolder }

type blockReplacement struct{ Lifting, Creation client.Edit }

func (r blockReplacements) fileOf(nextOwner client.Role, oldSet string) string {
	return r.file(fullName(nextOwner, oldSet))
}

// forget takes back a replacement that will not happen.
func (r blockReplacements) forget(nextOwner client.Role, oldSet string) error {
	return os.RemoveAll(r.fileOf(nextOwner, oldSet))
}

// checkTogether makes a dry run of one replacement with all that have been planned so far.
func (r blockReplacements) checkTogether(ctx context.Context, c *connection, oldSet string, one blockReplacement) error {
	if err := r.writeNote(r.fileOf(one.Creation.SetBlocks.By, oldSet), one); err != nil {
		return err
	}
	all, err := notesIn[blockReplacement](r.runFolder)
	if err != nil || len(all) < 2 {
		return err
	}
	var liftings, creations []client.Edit
	for _, each := range all {
		liftings, creations = append(liftings, each.Lifting), append(creations, each.Creation)
	}
	err = c.Check(ctx, append(liftings, creations...))
	if client.CodeOf(err) != client.CodeQuota {
		return nil // each has passed alone, so any other refusal is of the joint request, which the apply never makes
	}
	return fmt.Errorf("%w\n\nThis plan replaces several sets of blocks, and the new ones do not fit together", err)
}
