package replay

import (
	"io"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// machine is the state machine with nobody listening.
type machine struct {
	*Result
	through id.Version
	with    applier

	own       []consensus.Check
	confirmed id.Version
}

func (m *machine) Restore(from io.Reader) (err error) {
	if m.State, err = state.Load(from); err == nil {
		m.Loaded, m.Altered = m.State.Ledger().Version(), m.State.CheckLoaded()
		m.noteResults()
	}
	return err
}

func (m *machine) Apply(commands [][]byte) {
	m.own = m.own[:0]
	for _, data := range commands {
		if m.Fault != nil || m.Ended || m.State.Ledger().Version() >= m.through {
			return
		}
		if m.Ended = string(data) == End; !m.Ended {
			m.applyOne(data)
		}
	}
}

func (m *machine) applyOne(data []byte) {
	before := m.State.Ledger().Version()
	command, err := apply.Decode(data)
	if err != nil {
		m.Fault = &Fault{Sound: before, Why: cannotApply(before, err)}
		return
	}
	defer func() {
		if cause := recover(); cause != nil {
			m.Fault = &Fault{Sound: before, Panicked: true, Why: cannotApply(before, cause)}
		}
	}()
	result := m.with(m.Result, command)
	m.Steps = append(m.Steps, Step{m.State.Ledger().Version(), m.State.Clock().Reached, result.Records})
	m.noteResults()
}

func (m *machine) noteResults() {
	m.own = append(m.own, consensus.Check{At: uint64(m.State.Ledger().Version()), Sum: uint64(m.State.Results())})
}

func (m *machine) Snapshot() func(io.Writer) error { return m.State.Snapshot() }

func (m *machine) Checks() ([]consensus.Check, error) { return m.own, nil }

func (m *machine) Expect(at uint64) { m.lastCheck = id.Version(at) }

func (m *machine) Release(at uint64) { m.confirmed = id.Version(at) }
