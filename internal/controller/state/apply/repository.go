package apply

import (
	"cmp"
	"net/url"
	"path"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// SetRepository names the place for snapshots, or gives it new keys. While there are snapshots, the place must have the mark, and those that it lacks stay in doubt.
type SetRepository struct {
	Location vm.Location `cbor:"1,keyasint"`
	// Accept takes the place as it is, even if it lacks them.
	Accept bool `cbor:"2,keyasint,omitempty"`
}

// cleanLocation never quotes its input, where a secret may have been put by mistake.
func cleanLocation(l vm.Location) (vm.Location, *model.Error) {
	address, addressErr := model.CleanText("address", l.Address, maxURLLength)
	region, regionErr := model.CleanText("region", l.Region, model.MaxNameLength)
	access, accessErr := model.CleanText("access_key", l.AccessKey, model.MaxTextLength)
	secret, secretErr := model.CleanText("secret_key", string(l.SecretKey), model.MaxTextLength)
	if err := cmp.Or(addressErr, regionErr, accessErr, secretErr); err != nil {
		return l, err
	}
	l = vm.Location{Address: strings.TrimPrefix(address, "file://"), Region: region, AccessKey: access, SecretKey: vm.Secret(secret)}
	switch u, err := url.Parse(l.Address); {
	case l.IsFolder() && region+access+secret != "":
		return l, model.Refuse(model.CodeInvalid, "address", "a folder has no region and no keys")
	case l.IsFolder():
		l.Address = path.Clean(l.Address)
	case err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || strings.Trim(u.Path, "/") == "":
		return l, model.Refuse(model.CodeInvalid, "address", "give a folder's absolute path, or a bucket as https://SERVER/BUCKET, such as https://s3.eu-west-1.amazonaws.com/snapshots")
	case u.User != nil || u.RawQuery != "" || u.Fragment != "":
		return l, model.Refuse(model.CodeInvalid, "address", "a bucket's URL has only its server, its name and any prefix; its keys and its region are given apart")
	case access == "" || secret == "":
		return l, model.Refuse(model.CodeInvalid, "secret_key", "a bucket needs an access key and its secret key")
	default:
		l.Address = strings.TrimRight(u.String(), "/")
	}
	return l, nil
}

func (w *write) setRepository(c *SetRepository) *model.Error {
	location, err := cleanLocation(c.Location)
	if err != nil {
		return err
	}
	was := w.Settings().Repository
	moved := location.Address != was.Location.Address
	w.Settings().Repository.Location, w.Settings().Repository.Version = location, w.version
	what := "keep snapshots at " + location.Address
	if c.Accept {
		what += ", whatever that holds now"
	}
	w.record(id.Fleet, what)
	newKeysInUse := !moved && !location.IsFolder() && w.SnapshotCount(model.SnapshotCreating) > 0
	anew := c.Accept || !was.Marked || w.NoSnapshotIsStored() && !newKeysInUse
	if anew {
		w.chooseMarker(w.AnyHostForSnapshots())
	}
	w.forgetDamage()
	if c.Accept {
		w.doubtSnapshots()
	}
	if moved || anew {
		w.callOffChores()
		for _, s := range w.SnapshotsUnderWay() {
			w.failSnapshot(s, "the operator has changed the snapshot repository")
		}
	}
	if moved && !c.Accept {
		w.seekSnapshots()
	} else if !c.Accept {
		w.seekGone()
	}
	w.hastenSeeks()
	w.reassignGuestHosts(w.reassign)
	return nil
}

// chooseMarker draws another mark, so that no two hosts ever put the same one in two places.
func (w *write) chooseMarker(marker id.Host) {
	was := w.Settings().Repository
	w.Settings().Repository = model.Repository{Repository: vm.Repository{Location: was.Location, Mark: model.Mix(was.Mark^w.random()) | 1, Version: w.version}, Marker: marker}
	if marker != 0 {
		w.reassign(w.EditHost(marker))
	}
}

// followMarker follows any change in what a host can do.
func (w *write) followMarker(h *store.HostEntry) {
	switch r, found := &w.Settings().Repository, w.RepositoryStatus(&h.Host); {
	case r.Marked && h.ID != r.Marker && found.Version != 0:
		r.Shared, r.Missed = r.Shared || !found.Unreached(), r.Missed || found.Unreached()
	case r.Marked:
	case r.Marker == 0 && h.TakesSnapshotWork():
		w.chooseMarker(h.ID)
	case r.Marker != h.ID:
	case !h.TakesSnapshotWork():
		w.chooseMarker(w.AnyHostForSnapshots())
	case found == vm.RepositoryStatus{Version: r.Version}:
		r.Marked = true
		w.reassignGuestHosts(w.reassign)
	}
}

// relieveReaders passes sweeps from hosts that cannot write to one that can. It follows a change at a host that sweeps, which may be either.
func (w *write) relieveReaders(changed id.Host) {
	relieve := func(reader, writer id.Host) {
		for _, s := range w.SnapshotsAt(reader) {
			if s.State == model.SnapshotDeleting && !s.Writing && !w.OnlyReadsRepository(writer) {
				w.assignSweep(s, writer, 0)
			}
		}
	}
	if w.OnlyReadsRepository(changed) {
		if w.SnapshotWorkerAfter(changed-1) == changed {
			relieve(changed, w.AnyHostForSnapshots())
		}
		return
	}
	for h := w.SnapshotWorkerAfter(0); h != 0 && w.SnapshotCount(model.SnapshotDeleting) > 0; h = w.SnapshotWorkerAfter(h) {
		if w.OnlyReadsRepository(h) {
			relieve(h, changed)
		}
	}
}

func (o *objects) shownRepository() shownObject {
	if o.Repository().Version == 0 {
		return shownObject{}
	}
	return shownObject{"", "snapshots", new(o.Repository()).Values(), []id.Tenant{id.Fleet}}
}
