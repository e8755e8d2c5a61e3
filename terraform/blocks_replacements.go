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

// handOver is the destroy that begins a replacement.
func handOver(ctx context.Context, c *call, lifting []client.Edit) error {
	var next client.Edit
	if err := json.Unmarshal(c.successor, &next); err != nil {
		return err
	}
	if next.SetBlocks == nil {
		return errors.New("the blocks are left as they are, since the plan did not know all of their replacement, which might be refused: " +
			"give the resource create_before_destroy = true in its lifecycle, or first apply what it depends on, with -target")
	}
	change, err := c.submit(ctx, append(lifting, next)...)
	if _, mayBeMade := errors.AsType[unansweredError](err); err != nil && !mayBeMade {
		return fmt.Errorf("%w\n\nThe blocks are left as they are, since their replacement could not be made", err)
	}
	c.warn("Blocks are in force before their resource is made", "If this apply does not make the new palisade_blocks, its blocks stay. "+
		"Then apply again, or lift them with: palisade block replace --set %s --by %s --empty", next.SetBlocks.Set, next.SetBlocks.By)
	if err == nil {
		_, err = c.cluster.Wait(ctx, change)
	}
	return err
}

// takeOver returns the edits that empty the interim set, if there is one.
func (s *blockSet) takeOver(ctx context.Context, c *connection) ([]client.Edit, error) {
	interim := s.interim()
	held, err := interim.held(ctx, c)
	if len(held) == 0 {
		return nil, err
	}
	return []client.Edit{{SetBlocks: new(interim.list(held.except(s.listed())))}}, nil
}

// blockReplacements has a file for each set that the plan in hand replaces. Sets that fit the quota one by one may not fit together.
type blockReplacements struct{ runFolder }

type blockReplacement struct{ Lifting, Creation client.Edit }

func (r blockReplacements) fileOf(nextOwner client.Role, oldSet string) string {
	return r.file(string(nextOwner) + "/" + oldSet)
}

// forget takes back a replacement that will not happen.
func (r blockReplacements) forget(nextOwner client.Role, oldSet string) error {
	return os.RemoveAll(r.fileOf(nextOwner, oldSet))
}

// checkTogether makes a dry run of one replacement with all that have been planned so far.
func (r blockReplacements) checkTogether(ctx context.Context, c *connection, oldSet string, one blockReplacement) error {
	note, err := json.Marshal(one)
	if err != nil {
		return err
	}
	if err := r.write(r.fileOf(one.Creation.SetBlocks.By, oldSet), note); err != nil {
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
