package apitest

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Restore begins a new epoch, as from a backup that lacks the next thousand versions. The hold lasts until Resume.
func (b *Backend) Restore() {
	b.mu.Lock()
	defer b.mu.Unlock()
	ledger := b.state.Ledger()
	b.apply(&apply.Command{Restore: &apply.Restore{Epoch: ledger.Epoch() + 1, AtLeast: ledger.Version() + 1000, Revision: revision.Current}})
}

// RestoreAt is Restore for a backup that says where it stands. The history lacks the thousand versions.
func (b *Backend) RestoreAt(backup model.BackupPoint) {
	b.mu.Lock()
	defer b.mu.Unlock()
	ledger := b.state.Ledger()
	next := ledger.Version() + 1000
	b.History.Loaded(next - 1)
	b.apply(&apply.Command{Restore: &apply.Restore{Epoch: ledger.Epoch() + 1, AtLeast: next, Revision: revision.Current, Resumes: &backup}})
}

// Resume ends the hold.
func (b *Backend) Resume() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.apply(&apply.Command{Rollout: &rollout.Command{Resume: true}})
	b.unsettled = append(b.unsettled, append(b.state.Ledger().Tenants(), id.Fleet)...)
	b.playHosts()
}
