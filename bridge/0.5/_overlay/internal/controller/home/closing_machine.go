package home

import (
	"fmt"
	"io"
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// closingMachine applies the log up to its end, keeps the history, and serves nobody.
type closingMachine struct {
	history *history.Store
	// handOver is called once, with the state at the log's end.
	handOver func(*state.State) error

	mu     sync.Mutex
	state  *state.State
	handed bool
	// own has the running hash at each version, and logged the checks of versions that are yet to be applied.
	own    map[id.Version]uint64
	logged []consensus.Check
	// differs says how the state is not the cluster's, and failure is any other reason why it cannot go on.
	differs, failure error
}

func (m *closingMachine) Apply(commands [][]byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, data := range commands {
		if m.state.Closed() || m.failure != nil {
			return
		}
		var c *state.Command
		if c, m.failure = state.Decode(data); m.failure == nil {
			result := m.state.Apply(c)
			version := m.state.Ledger().Version()
			m.own[version] = uint64(m.state.Results())
			m.history.Add(version, result.Records)
		}
	}
}

func (m *closingMachine) Snapshot() func(io.Writer) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	save := m.state.Snapshot()
	return func(w io.Writer) error {
		if err := m.history.Sync(); err != nil {
			return err
		}
		return save(w)
	}
}

func (m *closingMachine) Restore(from io.Reader) error {
	s, err := state.Load(from)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state, m.differs = s, s.CheckLoaded()
	m.own = map[id.Version]uint64{s.Ledger().Version(): uint64(s.Results())}
	m.history.Loaded(s.Ledger().Version(), s.TakeOldTrail())
	return nil
}

func (m *closingMachine) Expect(c consensus.Check) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.logged = append(m.logged, c)
}

// Check follows whatever the machine is given. It compares the results that release 0.5.0 has logged, and only then hands over.
// It logs none of its own, since the voters compare their digests.
func (m *closingMachine) Check() (consensus.Check, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for ; len(m.logged) > 0 && id.Version(m.logged[0].At) <= m.state.Ledger().Version(); m.logged = m.logged[1:] {
		first := m.logged[0]
		if own, has := m.own[id.Version(first.At)]; has && own != first.Sum && m.differs == nil {
			m.differs = fmt.Errorf("the results that it got up to version %d are not those that were first given", first.At)
		}
		delete(m.own, id.Version(first.At)) // The first of two counts.
	}
	if m.state.Closed() && !m.handed && m.differs == nil && m.failure == nil {
		if m.failure = m.history.Sync(); m.failure == nil {
			m.failure = m.handOver(m.state)
		}
		m.handed = m.failure == nil
	}
	return consensus.Check{}, m.differs
}

func (*closingMachine) Agreed() uint64 { return 0 }

func (*closingMachine) Shown() uint64 { return 0 }

func (m *closingMachine) err() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.failure
}

// closing returns the command that ends the log, or nil if that has been applied.
func (m *closingMachine) closing(at state.Time, recalled state.Maintenances) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.state.Closed() {
		return nil
	}
	return state.Closing(at, recalled.OrLater(m.state)).Encode()
}
