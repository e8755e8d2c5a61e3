package controller

import (
	"errors"
	"net/http"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// answerName needs no quorum unless this replica is behind the host, which hears of every later rename by its updates.
func (c *controller) answerName(w http.ResponseWriter, r hostRequest, q *names.Question) error {
	if c.replica.State().Ledger().Version() < q.Head {
		if err := c.readLog(r); err != nil {
			return err
		}
	}
	st := c.replica.State()
	ledger := st.Ledger()
	switch {
	case !st.Admits(r.host, r.key):
		return errNotAdmitted
	case ledger.Epoch() != q.Epoch || ledger.Version() < q.Head:
		return errors.New("the host has a version that this controller's log lacks")
	case !slices.Contains(ledger.Host(r.host).Tenants(), q.Tenant):
		return errors.New("the host has no VM of that tenant")
	}
	answer := names.Answer{Target: st.LookUpName(q.Tenant, q.Name), Hosts: ledger.Reach(q.Tenant), Pause: c.questions.Pause(c.Now(), q.Tenant)}
	_, err := w.Write(wire.Marshal(answer))
	return err
}
