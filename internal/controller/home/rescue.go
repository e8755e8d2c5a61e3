package home

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/backup"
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
	if c.LogFormat != 0 && exists(c.handoverFile()) { // Neither log may be whole until that is done.
		if err := c.finishUpgrade(nil); err != nil {
			return Salvaged{}, err
		}
	}
	if dataDir, found := c.unimportedLog(); found {
		old, err := askBridge[handover.Salvaged](ctx, nil, "salvage", c.Path(""), dataDir)
		if err == nil {
			_, err = w.Write(old.Archive)
		}
		return Salvaged{id.Version(old.Committed), old.Short, old.Doubts}, err
	}
	m := &salvaged{state: state.New(), history: history.Salvage{Dir: c.Path(historyDir)}}
	log, err := consensus.Salvage(c.Consensus(nil), m)
	if err := cmp.Or(err, m.err); err != nil {
		return Salvaged{}, err
	}
	// Commands that were never committed say nothing of what the others had done by then.
	var at model.Time
	version := m.loaded
	for _, command := range m.applied[:log.Committed] {
		at, version = cmp.Or(command.at, at), command.version
	}
	if at == 0 {
		at = m.history.Dated()
	}
	var taken time.Time
	if at != 0 {
		taken = m.state.Calendar().Date(at).Time()
	}
	doubts := backup.Doubts{Altered: m.doubts}
	if version < m.state.Ledger().Version() {
		doubts.DoubtedFrom = version + 1
	}
	return Salvaged{version, log.Short, m.doubts}, backup.Write(w, c.CA, taken, doubts, m.Snapshot(), func(w io.Writer) error { return m.history.Export(w, backedUpHistory) },
		c.salvageUsage)
}

// salvaged is the state machine with nobody listening.
type salvaged struct {
	state   *state.Live
	history history.Salvage
	doubts  []string
	loaded  id.Version // of the snapshot
	applied []appliedCommand
	err     error
}

// appliedCommand is the time that a command brought the clock to, and the state's version after it.
type appliedCommand struct {
	at      model.Time
	version id.Version
}

func (m *salvaged) Apply(commands [][]byte) {
	for _, data := range commands {
		if m.err != nil {
			return
		}
		var command *apply.Command
		command, m.err = apply.Decode(data)
		if m.err == nil {
			result := m.state.Apply(command)
			m.applied = append(m.applied, appliedCommand{m.state.Clock().Reached, m.state.Ledger().Version()})
			m.history.Add(m.state.Ledger().Version(), result.Records)
		}
	}
}

func (m *salvaged) Snapshot() func(io.Writer) error { return m.state.Snapshot() }

func (m *salvaged) Restore(r io.Reader) (err error) {
	if m.state, err = state.Load(r); err == nil {
		m.loaded = m.state.Ledger().Version()
		m.history.Loaded(m.loaded)
		if altered := m.state.CheckLoaded(); altered != nil {
			m.doubts = append(m.doubts, altered.Error())
		}
	}
	return err
}
