package store

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Repository returns the cluster's.
func (s *View) Repository() model.Repository { return s.settings.Repository }

// RepositoryStatus is zero unless the host has looked at the repository since that last changed.
func (s *View) RepositoryStatus(h *model.Host) vm.RepositoryStatus {
	if h.Store.Repository.Version != s.settings.Repository.Version {
		return vm.RepositoryStatus{}
	}
	return h.Store.Repository
}

// RepositoryRights is what a host, which has shown a key, needs of the repository for the work that it has now.
func (s *View) RepositoryRights(target id.Host, key [32]byte) (rights vm.RepositoryRights) {
	h := s.hosts.Get(target)
	if !s.Admits(target, key) || h.Kind != vm.Guests {
		return rights
	}
	rights.Read, rights.Write = []string{vm.MarksFolder}, []string{vm.TrialPrefix}
	if !s.settings.Repository.Marked && s.settings.Repository.Marker == target {
		rights.Write = []string{vm.MarksFolder}
	}
	rights.Keys = map[vm.Series]vm.KeyRights{}
	grant := func(series vm.Series, writes bool, keys vm.KeyRights) {
		if rights.Read = append(rights.Read, series.Folder()+"/"); writes {
			rights.Write = append(rights.Write, series.Folder()+"/")
		}
		had := rights.Keys[series]
		rights.Keys[series] = vm.KeyRights{Tables: max(had.Tables, keys.Tables), Chunks: max(had.Chunks, keys.Chunks)}
	}
	for _, snapshot := range s.snapshots.at(target) {
		keys := vm.KeyRights{Tables: snapshot.Version, Chunks: snapshot.Version}
		if snapshot.State != model.SnapshotCreating {
			keys = vm.KeyRights{Tables: s.lastWriter(snapshot.Epoch, s.ledger.Version())}
		}
		grant(snapshot.Ref().Series, true, keys)
	}
	if c := s.snapshots.chores.inHand.Get(target); c != nil {
		keys := vm.KeyRights{Tables: s.lastWriter(c.Epoch, s.ledger.Version())}
		if c.Plain != 0 {
			keys.Chunks = s.lastWriter(c.Epoch, c.Plain)
		}
		grant(c.Series, !c.Seeks, keys)
	}
	for _, d := range h.disks.All() {
		if d.ReadsSnapshot() {
			from := s.snapshots.all.Get(d.Snapshot)
			grant(from.Ref().Series, false, vm.KeyRights{Tables: from.Version, Chunks: from.Version})
		}
	}
	return rights
}

// lastWriter widens a bound on a series' writers if the series is from before a restore. It then gets no further snapshot, but may have some that the log has forgotten.
func (s *View) lastWriter(of id.Epoch, known id.Version) id.Version {
	if of != s.ledger.Epoch() {
		return id.Forever
	}
	return known
}

// Sweeps reports whether a host can be told to sweep now. One that cannot write may still delete, as when the repository is full.
func (s *View) Sweeps(h *HostEntry) bool {
	return h.TakesSnapshotWork() && !s.RepositoryStatus(&h.Host).Unreached()
}

func (s *View) OnlyReadsRepository(h id.Host) bool {
	found := s.hosts.Get(h)
	return found != nil && s.RepositoryStatus(&found.Host).ReadOnly
}

// AnyHostForSnapshots prefers a host that can write. It returns zero if no host sweeps.
func (s *View) AnyHostForSnapshots() (reader id.Host) {
	for _, h := range s.hostNames.All() {
		switch {
		case !s.Sweeps(s.hosts.Get(h)):
		case s.OnlyReadsRepository(h):
			reader = cmp.Or(reader, h)
		default:
			return h
		}
	}
	return reader
}
