package state

import (
	"cmp"
	"net/url"
	"path"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Repository is where the cluster keeps snapshots. It is zero until the operator has named a place.
type Repository struct {
	vm.Repository `cbor:"1,keyasint"`
	// Marked says that the mark is there. Until then only Marker, the host that is to put it there, is told of the repository.
	Marked bool    `cbor:"2,keyasint,omitempty"`
	Marker id.Host `cbor:"3,keyasint,omitempty"`
	// Shared says that another host has found the mark too, and Missed that one has not.
	Shared bool `cbor:"4,keyasint,omitempty"`
	Missed bool `cbor:"5,keyasint,omitempty"`
}

// seemsLocal reports whether the marker may be the very host that lacks the mount. A snapshot there would die with that host.
func (r *Repository) seemsLocal() bool { return r.Location.IsFolder() && r.Missed && !r.Shared }

// Repository returns the cluster's.
func (s *fleet) Repository() Repository { return s.repository }

// RepositoryStatus is zero unless the host has looked at the repository since that last changed.
func (s *fleet) RepositoryStatus(h *Host) vm.RepositoryStatus {
	if h.Store.Repository.Version != s.repository.Version {
		return vm.RepositoryStatus{}
	}
	return h.Store.Repository
}

// RepositoryRights is what a host, which has shown a key, needs of the repository for the work that it has now.
func (s *State) RepositoryRights(target id.Host, key [32]byte) (rights vm.RepositoryRights) {
	h := s.hosts.Get(target)
	if !s.Admits(target, key) || h.Kind != vm.Guests {
		return rights
	}
	rights.Read, rights.Write = []string{vm.MarksFolder}, []string{vm.TrialPrefix}
	if !s.repository.Marked && s.repository.Marker == target {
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
		if snapshot.State != SnapshotCreating {
			keys = vm.KeyRights{Tables: s.lastWriter(snapshot.Epoch, s.ledger.Version())}
		}
		grant(snapshot.Ref().Series, true, keys)
	}
	if c := s.snapshots.chores.inHand.Get(target); c != nil {
		keys := vm.KeyRights{Tables: s.lastWriter(c.Epoch, s.ledger.Version())}
		if c.Plain != 0 {
			keys.Chunks = s.lastWriter(c.Epoch, c.Plain)
		}
		grant(c.Series, true, keys)
	}
	for _, d := range h.disks.All() {
		if d.readsSnapshot() {
			from := s.snapshots.all.Get(d.Snapshot)
			grant(from.Ref().Series, false, vm.KeyRights{Tables: from.Version, Chunks: from.Version})
		}
	}
	return rights
}

// lastWriter widens a bound on a series' writers if the series is from before a restore. It then gets no further snapshot, but may have some that the log has forgotten.
func (s *State) lastWriter(of id.Epoch, known id.Version) id.Version {
	if of != s.ledger.Epoch() {
		return id.Forever
	}
	return known
}

// SetRepository names the place for snapshots, or gives it new keys. While there are snapshots, the place must hold those.
type SetRepository struct {
	Location vm.Location `cbor:"1,keyasint"`
	// Accept takes the place as it is, even if it lacks them.
	Accept bool `cbor:"2,keyasint,omitempty"`
}

// cleanLocation never quotes its input, where a secret may have been put by mistake.
func cleanLocation(l vm.Location) (vm.Location, *Error) {
	address, addressErr := cleanText("address", l.Address, maxURLLength)
	region, regionErr := cleanText("region", l.Region, MaxNameLength)
	access, accessErr := cleanText("access_key", l.AccessKey, MaxTextLength)
	secret, secretErr := cleanText("secret_key", string(l.SecretKey), MaxTextLength)
	if err := cmp.Or(addressErr, regionErr, accessErr, secretErr); err != nil {
		return l, err
	}
	l = vm.Location{Address: strings.TrimPrefix(address, "file://"), Region: region, AccessKey: access, SecretKey: vm.Secret(secret)}
	switch u, err := url.Parse(l.Address); {
	case l.IsFolder() && region+access+secret != "":
		return l, refuse(CodeInvalid, "address", "a folder has no region and no keys")
	case l.IsFolder():
		l.Address = path.Clean(l.Address)
	case err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || strings.Trim(u.Path, "/") == "":
		return l, refuse(CodeInvalid, "address", "give a folder's absolute path, or a bucket as https://SERVER/BUCKET, such as https://s3.eu-west-1.amazonaws.com/snapshots")
	case u.User != nil || u.RawQuery != "" || u.Fragment != "":
		return l, refuse(CodeInvalid, "address", "a bucket's URL has only its server, its name and any prefix; its keys and its region are given apart")
	case access == "" || secret == "":
		return l, refuse(CodeInvalid, "secret_key", "a bucket needs an access key and its secret key")
	default:
		l.Address = strings.TrimRight(u.String(), "/")
	}
	return l, nil
}

func (w *write) setRepository(c *SetRepository) *Error {
	location, err := cleanLocation(c.Location)
	if err != nil {
		return err
	}
	was := w.repository
	moved := location.Address != was.Location.Address
	w.repository.Location, w.repository.Version = location, w.version
	what := "keep snapshots at " + location.Address
	if c.Accept {
		what += ", whatever that holds now"
	}
	w.record(id.Fleet, what)
	newKeysInUse := !moved && !location.IsFolder() && w.SnapshotCount(SnapshotCreating) > 0
	anew := c.Accept || !was.Marked || w.snapshots.stored == 0 && !newKeysInUse
	if anew {
		w.chooseMarker(w.anyHostForSnapshots())
	}
	if c.Accept {
		w.doubtSnapshots()
	}
	if moved || anew {
		w.callOffChores()
		for _, s := range w.snapshotsUnderWay() {
			w.failSnapshot(s, "the operator has changed the snapshot repository")
		}
	}
	w.reassignGuestHosts()
	return nil
}

// chooseMarker draws another mark, so that no two hosts ever put the same one in two places.
func (w *write) chooseMarker(marker id.Host) {
	was := w.repository
	w.repository = Repository{Repository: vm.Repository{Location: was.Location, Mark: mix(was.Mark^w.random()) | 1, Version: w.version}, Marker: marker}
	if marker != 0 {
		w.reassign(w.editHost(marker))
	}
}

// followMarker follows any change in what a host can do.
func (w *write) followMarker(h *host) {
	switch r, found := &w.repository, w.RepositoryStatus(&h.Host); {
	case r.Marked && h.ID != r.Marker && found.Version != 0:
		r.Shared, r.Missed = r.Shared || !found.Unreached(), r.Missed || found.Unreached()
	case r.Marked:
	case r.Marker == 0 && h.takesSnapshotWork():
		w.chooseMarker(h.ID)
	case r.Marker != h.ID:
	case !h.takesSnapshotWork():
		w.chooseMarker(w.anyHostForSnapshots())
	case found == vm.RepositoryStatus{Version: r.Version}:
		r.Marked = true
		w.reassignGuestHosts()
	}
}

func (h *Host) takesSnapshotWork() bool { return h.Kind == vm.Guests && h.reachesStore() && !h.Revoked }

// sweeps reports whether a host can be told to sweep now. One that cannot write may still delete, as when the repository is full.
func (s *fleet) sweeps(h *host) bool {
	return h.takesSnapshotWork() && !s.RepositoryStatus(&h.Host).Unreached()
}

func (s *fleet) onlyReadsRepository(h id.Host) bool {
	found := s.hosts.Get(h)
	return found != nil && s.RepositoryStatus(&found.Host).ReadOnly
}

// anyHostForSnapshots prefers a host that can write. It returns zero if no host sweeps.
func (s *fleet) anyHostForSnapshots() (reader id.Host) {
	for _, h := range s.hostNames.All() {
		switch {
		case !s.sweeps(s.hosts.Get(h)):
		case s.onlyReadsRepository(h):
			reader = cmp.Or(reader, h)
		default:
			return h
		}
	}
	return reader
}

// relieveReaders passes sweeps from hosts that cannot write to one that can. It follows a change at a host that sweeps, which may be either.
func (w *write) relieveReaders(changed id.Host) {
	relieve := func(reader, writer id.Host) {
		for _, s := range w.snapshots.at(reader) {
			if s.State == SnapshotDeleting && !s.Writing && !w.onlyReadsRepository(writer) {
				w.assignSweep(s, writer, 0)
			}
		}
	}
	if w.onlyReadsRepository(changed) {
		if w.snapshots.workerAfter(changed-1) == changed {
			relieve(changed, w.anyHostForSnapshots())
		}
		return
	}
	for h := w.snapshots.workerAfter(0); h != 0 && w.SnapshotCount(SnapshotDeleting) > 0; h = w.snapshots.workerAfter(h) {
		if w.onlyReadsRepository(h) {
			relieve(h, changed)
		}
	}
}

// values leaves out the secret key.
func (r *Repository) values() values {
	return values{"address": r.Location.Address, "region": r.Location.Region, "access_key": r.Location.AccessKey}
}

func (o *objects) shownRepository() shownObject {
	if o.repository.Version == 0 {
		return shownObject{}
	}
	return shownObject{"", "snapshots", o.repository.values(), []id.Tenant{id.Fleet}}
}
