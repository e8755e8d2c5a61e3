package usage

import (
	"maps"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A host that has lost its file, or has an old copy, cannot tell whose bytes it lacks. So the leader marks all the VMs that may have had some there.

// noteFirstVMs begins to follow the hosts that have their first VMs. Each host starts with no file, and loses nothing by that.
func (h *handover) noteFirstVMs(m *meter, since Second) {
	first := map[id.Host]Second{}
	for _, l := range m.looks {
		for _, host := range l.occupied {
			if _, earlier := first[host]; !earlier {
				first[host] = l.at
			}
		}
	}
	maps.DeleteFunc(h.Marked, func(host id.Host, _ Second) bool { return m.scene.Ledger().Host(host) == nil })
	for _, host := range m.scene.HostIDs() {
		if h.Marked[host] == 0 && (first[host] != 0 || m.scene.Occupied(host)) {
			h.Marked[host] = max(first[host], since)
		}
	}
}

// markLoss returns, for a period, the rows of the VMs whose bytes a host may have lost since its last offer.
func (h *handover) markLoss(host id.Host, o offer, in Period, st *store.View) (rows []row) {
	const rounding = 1 // by which two offers can date one loss apart
	if h.Marked[host] == 0 || Second(o.WholeSince) <= h.Marked[host]+rounding {
		return nil
	}
	h.Marked[host] = Second(o.asked.Now)
	assets := st.AssetsOn(host)
	for _, s := range h.Open.of(host).Left {
		assets = append(assets, s.asset())
	}
	for _, a := range assets {
		rows = append(rows, incomplete(a, in))
	}
	return rows
}

func incomplete(a model.Asset, in Period) row {
	return row{Asset: a, counts: []count{{Period: in, incomplete: true}}}
}
