package home

import (
	"context"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
)

// acceptedFile holds the operator's word that the upgrade may go on with the tenants that the history does not clear.
const acceptedFile = "uncleared-accepted"

// Uncleared returns the tenants that release 0.4.0 may have altered, for all that the folder's history shows. It changes nothing.
func (c *Controller) Uncleared(ctx context.Context) (handover.Uncleared, error) {
	if c.LogFormat != 0 {
		return handover.Uncleared{}, nil
	}
	return askBridge[handover.Uncleared](ctx, bridgeOf05, nil, "uncleared", c.Path(""), c.DataDir())
}

// AcceptUncleared lets the upgrade go on with those.
func (c *Controller) AcceptUncleared() error { return c.WriteFile(acceptedFile, nil) }

// checkCleared spares a controller without a vote, whose state counts only if it is that of the voters.
func (c *Controller) checkCleared(ctx context.Context) error {
	members, err := consensus.StoredMembers(c.Consensus(nil))
	votes := slices.ContainsFunc(members, func(m consensus.Member) bool { return m.ID == c.ID && m.Voter })
	if err != nil || !votes || exists(c.Path(acceptedFile)) {
		return err
	}
	found, err := c.Uncleared(ctx)
	if err != nil || len(found.Tenants) == 0 {
		return err
	}
	return fmt.Errorf("the upgrade has stopped, and has changed nothing: release 0.4.0 may have altered %s, since %s; "+
		"stop this controller, and run `palisade controller uncleared`", found.Some(), found.Why)
}
