package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// forgetRemovedHosts ends all that still waits for a host which an earlier release has removed.
func (w *write) forgetRemovedHosts() {
	isGone := func(h id.Host) bool { return h != 0 && w.hosts.Get(h) == nil }
	for _, s := range w.snapshots.all.Values() {
		if isGone(s.Host) {
			w.assignSweep(s, 0, 0) // the first host to join takes it
		}
	}
	if isGone(w.repository.Marker) {
		w.replaceMarker()
	}
	var darkening []id.Version
	for h := range w.hosts.Values() {
		darkening = append(darkening, h.Darkening...)
	}
	for _, op := range slices.Collect(w.operations.all.All()) {
		if op.Tenant == id.Fleet && !slices.Contains(darkening, op.Version) {
			w.complete(id.Fleet, op.Version) // which spares a drain that is under way
		}
	}
}
