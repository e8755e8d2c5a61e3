package home

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// DeclareGone records the operator's word that another voter will never return. It counts from the next start.
func (c *Controller) DeclareGone(voter client.ControllerID) error {
	members, err := consensus.StoredMembers(c.Consensus(nil))
	if err != nil {
		return err
	}
	gone, _ := ParseID(voter)
	var others []client.ControllerID
	var listed []string
	voters, left := 0, 0
	for _, m := range members {
		if !m.Voter {
			continue
		}
		voters++
		if m.ID != gone && !slices.Contains(c.Gone, m.ID) {
			left++
		}
		if m.ID != c.ID {
			others, listed = append(others, FormatID(m.ID)), append(listed, fmt.Sprintf("%s at %s", FormatID(m.ID), m.Addr))
		}
	}
	switch {
	case !slices.Contains(others, FormatID(gone)):
		return fmt.Errorf("%q is not the id of another voter; they are %q", voter, listed)
	case left <= voters/2:
		return fmt.Errorf("that would leave %d of %d voters, which is no majority; use `palisade controller salvage` and `palisade restore`", left, voters)
	case slices.Contains(c.Gone, gone):
		return nil
	}
	c.Gone = append(c.Gone, gone)
	return settings.Write(c.Path(controllerFile), c.controllerSettings)
}

// returned withdraws the word that a voter is gone.
func (c *Controller) returned(voter consensus.NodeID) error {
	c.Gone = slices.DeleteFunc(slices.Clone(c.Gone), func(gone consensus.NodeID) bool { return gone == voter })
	return settings.Write(c.Path(controllerFile), c.controllerSettings)
}

// Salvaged says how far a salvaged backup can be trusted.
type Salvaged struct {
	// Committed is the last version that is known to be committed. What follows it may be committed, or overruled.
	Committed id.Version
	// Short says that the controller had applied more than its log now holds.
	Short bool
	// Doubts says in what the state may not be the one that clients were told of.
	Doubts []string
}

// Salvage writes all that the stopped controller's disk holds as a backup, and changes nothing there but to finish an import that was cut short.
// The log of an earlier release gives a backup of that release.
func (c *Controller) Salvage(ctx context.Context, w io.Writer) (Salvaged, error) {
	if _, found := c.bridgeWithHandover(); found && c.LogFormat == logFormat { // Neither log may be whole until that is done.
		if err := c.finishUpgrade(nil); err != nil {
			return Salvaged{}, err
		}
	}
	if dataDir, b, found := c.unimportedLog(); found {
		old, err := askBridge[handover.Salvaged](ctx, b, nil, "salvage", c.Path(""), dataDir)
		if err == nil {
			_, err = w.Write(old.Archive)
		}
		return Salvaged{id.Version(old.Committed), old.Short, old.Doubts}, err
	}
	return c.salvageOwn(w)
}
