package apitest

import (
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Restore begins a new epoch, as from a backup that lacks the next thousand versions. The hold lasts until Resume.
func (b *Backend) Restore() {
	b.mu.Lock()
	defer b.mu.Unlock()
	ledger := b.state.Ledger()
	b.apply(&state.Command{Restore: &state.Restore{Epoch: ledger.Epoch() + 1, AtLeast: ledger.Version() + 1000, Revised: true}})
}

// Resume ends the hold.
func (b *Backend) Resume() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.apply(&state.Command{Rollout: &rollout.Command{Resume: true}})
	b.unsettled = append(b.unsettled, b.state.Ledger().Tenants()...)
	b.playHosts()
}
