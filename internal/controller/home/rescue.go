package home

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state"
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

// Salvage writes all that the stopped controller's disk holds as a backup.
func (c *Controller) Salvage(w io.Writer) error {
	h, err := c.OpenHistory(history.Retention{}, nil)
	if err != nil {
		return err
	}
	defer h.Close()
	m := &salvaged{state: state.New(), history: h}
	if err := consensus.Salvage(c.DataDir(), c.Cluster.String(), m); err != nil {
		return err
	}
	if m.err != nil {
		return m.err
	}
	return c.Backup(context.Background(), w, m.Snapshot(), h)
}

// salvaged is the state machine with nobody listening.
type salvaged struct {
	state   *state.State
	history *history.Store
	err     error
}

func (m *salvaged) Apply(commands [][]byte) {
	for _, data := range commands {
		if m.err != nil {
			return
		}
		var command *state.Command
		if command, m.err = state.Decode(data); m.err == nil {
			result := m.state.Apply(command)
			m.history.Add(m.state.Ledger().Version(), result.Records)
		}
	}
}

func (m *salvaged) Snapshot() func(io.Writer) error { return m.state.Snapshot() }

func (m *salvaged) Restore(r io.Reader) (err error) {
	if m.state, err = state.Load(r); err == nil {
		m.history.Loaded(m.state.Ledger().Version(), m.state.TakeOldTrail())
	}
	return err
}
