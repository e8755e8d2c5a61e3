package view

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func FindHost(st *store.View, ref client.HostID) (model.Host, error) {
	h, found := st.HostNamed(string(ref))
	if byID, ok := id.ParseHost(string(ref)); ok {
		h, found = st.Host(byID)
	}
	if !found {
		return h, frame.Missing("host", string(ref))
	}
	return h, nil
}

func Slowness(st *store.View, h model.Host) *client.Slowness {
	joined := st.Ledger().Host(h.ID)
	if h.Slow.Delay == 0 || joined == nil {
		return nil
	}
	return &client.Slowness{Since: st.Calendar().Date(h.Slow.Since).Time(), DelayMS: h.Slow.Delay.Milliseconds(), Tenants: len(joined.Tenants())}
}
