package state

import (
	"io"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/save"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Live is the state to which commands are applied. Its View shows each of them at once, so only the goroutine that applies them may read it.
type Live struct {
	*store.View
	txn     *store.Txn
	applier *apply.Applier
}

// New returns the state before Genesis.
func New() *Live { return liveOf(store.New()) }

func liveOf(txn *store.Txn) *Live { return &Live{txn.View, txn, apply.NewApplier(txn)} }

// Load reads what Snapshot wrote.
func Load(in io.Reader) (*Live, error) { return loaded(save.Load(in)) }

// FromRecords returns the state that holds the records, which it keeps. That state's first command finishes the upgrade.
func FromRecords(r *save.Records) (*Live, error) { return loaded(save.FromRecords(r)) }

func loaded(txn *store.Txn, err error) (*Live, error) {
	if err != nil {
		return nil, err
	}
	return liveOf(txn), nil
}

// Apply runs the next command of the log.
func (l *Live) Apply(c *apply.Command) model.Result { return l.applier.Apply(c) }

// WakeAll is for checks, as the applier's is.
func (l *Live) WakeAll() { l.applier.WakeAll() }

// Prefetch brings what the commands will touch into the processor's cache.
func (l *Live) Prefetch(commands []*apply.Command) { l.applier.Prefetch(commands) }

// CostOf is that of the command that was applied last.
func (l *Live) CostOf(c *apply.Command) apply.Cost { return l.applier.CostOf(c) }

// Freeze returns a copy of the state that never changes, for any number of readers.
func (l *Live) Freeze() *store.View { return l.txn.Freeze() }

// Snapshot captures the state. The function that it returns may run while later commands apply.
func (l *Live) Snapshot() func(io.Writer) error { return save.Snapshot(l.txn) }

// Doubt follows a Restore, before any log has the state: the backup's versions from one on may have been overruled.
func (l *Live) Doubt(from id.Version) { l.txn.Doubt(from) }

// CheckLoaded fails if a state that Load has just returned is not the one that was saved.
func (l *Live) CheckLoaded() error { return l.txn.CheckLoaded() }
