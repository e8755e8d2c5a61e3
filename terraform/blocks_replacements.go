package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/palisade-cloud/palisade/client"
)

// plannedBlocks is what a plan knows of a new set.
type plannedBlocks struct {
	Creation client.Edit
	// Mark lets the create find its note, since Terraform passes it nothing.
	Mark string
	// Known says that the apply will make just this set.
	Known bool
}

func (s *blockSet) mark() string { return digest(string(s.owner()) + s.Blocks.String()) }

func (s *blockSet) planned() plannedBlocks {
	return plannedBlocks{s.creation(), s.mark(), isKnownMap(s.Blocks) && !s.By.IsUnknown()}
}

func (s *blockSet) noteForPredecessor(context.Context, *planning) ([]byte, error) {
	return json.Marshal(s.planned())
}

// checkSuccessor is for the destroy that begins a replacement. It covers what no plan can: a tainted resource, a quota that has filled since,
// and whether the destroy comes first.
func (s *blockSet) checkSuccessor(ctx context.Context, c *call, lifting []client.Edit) error {
	if c.successor == nil {
		return nil
	}
	var next plannedBlocks
	if err := json.Unmarshal(c.successor, &next); err != nil {
		return err
	}
	if !next.Known {
		return errors.New("the blocks are left as they are, since the plan did not know all of their replacement, which might be refused: " +
			"give the resource create_before_destroy = true in its lifecycle, or first apply what it depends on, with -target")
	}
	err := c.Check(ctx, append(lifting, next.Creation))
	if err == nil {
		err = c.blockReplacements.checkTogether(ctx, c.connection, s.SetID.ValueString(), blockReplacement{lifting, next})
	}
	if err != nil {
		return fmt.Errorf("%w\n\nThe blocks are left as they are, since their replacement could not be made", err)
	}
	return nil
}

// blockReplacements has a file for each set that this run replaces, until its successor is made. Sets that fit the quota one by one may not fit together.
// The lock keeps a check from counting a successor twice, or not at all.
type blockReplacements struct {
	runFolder
	sync.Mutex
}

type blockReplacement struct {
	Lifting []client.Edit
	New     plannedBlocks
}

func (r *blockReplacements) fileOf(nextOwner client.Role, oldSet string) string {
	return r.file(string(nextOwner) + "/" + oldSet)
}

// forget takes back a replacement that will not happen.
func (r *blockReplacements) forget(nextOwner client.Role, oldSet string) error {
	return os.RemoveAll(r.fileOf(nextOwner, oldSet))
}

// checkTogether makes a dry run of one replacement with all that are not finished.
func (r *blockReplacements) checkTogether(ctx context.Context, c *connection, oldSet string, one blockReplacement) error {
	r.Lock()
	defer r.Unlock()
	owner := one.New.Creation.SetBlocks.By
	note, err := json.Marshal(one)
	if err != nil {
		return err
	}
	if err := r.write(r.fileOf(owner, oldSet), note); err != nil {
		return err
	}
	all, err := notesIn[blockReplacement](r.runFolder)
	if err != nil || len(all) < 2 {
		return err
	}
	var liftings, creations []client.Edit
	for _, each := range all {
		liftings, creations = append(liftings, each.Lifting...), append(creations, each.New.Creation)
	}
	err = c.Check(ctx, append(liftings, creations...))
	if client.CodeOf(err) != client.CodeQuota {
		return nil // each has passed alone, so any other refusal is of the joint request, which the apply never makes
	}
	return errors.Join(fmt.Errorf("%w\n\nThis plan replaces several sets of blocks, and the new ones do not fit together", err), r.forget(owner, oldSet))
}

// commit makes a new set, and ends any replacement that waited for it.
func (r *blockReplacements) commit(ctx context.Context, c *connection, set plannedBlocks) (_ *client.Change, standIn string, _ error) {
	r.Lock()
	defer r.Unlock()
	all, err := notesIn[blockReplacement](r.runFolder)
	for file, each := range all {
		if each.New.Mark == set.Mark {
			err = os.RemoveAll(file)
			break
		}
	}
	if err != nil {
		return nil, "", err
	}
	return c.commit(ctx, []client.Edit{set.Creation})
}
