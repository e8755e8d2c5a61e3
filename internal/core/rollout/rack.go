package rollout

import "github.com/palisade-cloud/palisade/internal/core/id"

// RackID tells a rack from all others. Racks of one name in two zones are two racks.
type RackID struct{ Zone, Name string }

// RackID returns the host's rack. Hosts that name none have the same one within a zone.
func (h *Host) RackID() RackID { return RackID{h.Zone, h.Rack} }

// SetZone gives an enrolled host a zone.
func (l Writer) SetZone(host id.Host, zone string) {
	if h := l.hosts[host]; h.Zone != zone {
		h.Zone = zone
		l.changed(h)
	}
}
