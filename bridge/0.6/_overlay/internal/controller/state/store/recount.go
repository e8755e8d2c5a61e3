package store

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Recount sets each host's Used to what a load would find, plus a drift by the host's name.
func (s *Txn) Recount(drifts map[string]model.Size) {
	used := map[id.Host]model.Size{}
	for v := range s.AllVMs() {
		used[v.Host] = used[v.Host].Plus(v.Footprint())
		used[v.Transfer.To] = used[v.Transfer.To].Plus(v.Size.WithOverhead())
	}
	for _, host := range s.HostsByName() {
		h := s.EditHost(host)
		s.UpdateHost(h, func() { h.Used = used[host].Plus(drifts[h.Name]) })
	}
}
