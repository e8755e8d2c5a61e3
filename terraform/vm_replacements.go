package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/palisade-cloud/palisade/client"
)

// replacements has a file for each VM that the plan in hand replaces. Terraform plans each resource alone,
// but VMs that fit a quota or the hosts one by one may not fit together.
type replacements struct{ runFolder }

type replacement struct {
	Old outgoing
	New client.VMSpec
}

// forget takes back what an earlier plan of the same run has noted, as under `tofu test`.
func (r replacements) forget(old client.VMID) error {
	if err := os.Remove(r.file(string(old))); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// checkTogether makes a dry run of one replacement with all that have been planned so far.
// Each is noted before the others are read, so the last to be planned sees them all.
func (r replacements) checkTogether(ctx context.Context, c *connection, one replacement) error {
	one.New.SSHKeys, one.New.UserData = nil, "" // they may be secret, and take no room
	if err := r.writeNote(r.file(string(one.Old.ID)), one); err != nil {
		return err
	}
	ways, creates, err := r.edits()
	if err != nil || len(creates) < 2 {
		return err
	}
	err = c.Check(ctx, append(ways, creates...))
	if code := client.CodeOf(err); code == client.CodeQuota || code == client.CodeNoCapacity || code == client.CodeNameTaken {
		return fmt.Errorf("%w%s\n\nThis plan would destroy several VMs, and not all of their replacements could be made. If its other changes mend that, apply them first, with -target", err, one.Old.advice(err))
	}
	return nil // each has passed alone, so any other refusal is of the joint request, which the apply never makes
}

func (r replacements) edits() (ways, creates []client.Edit, _ error) {
	all, err := notesIn[replacement](r.runFolder)
	for _, file := range slices.Sorted(maps.Keys(all)) {
		planned := all[file]
		ways, creates = append(ways, planned.Old.makeWay()), append(creates, client.Edit{CreateVM: &planned.New})
	}
	return ways, creates, err
}
