package controller

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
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
	if st.MustNameGroups(q.Tenant, q.Name) {
		if err := c.nameGroups(r, q.Tenant); err != nil {
			return err
		}
		return c.answerName(w, r, q)
	}
	answer := st.LookUpName(q.Tenant, q.Name)
	answer.Pause = c.questions.Pause(c.Now(), q.Tenant)
	_, err := w.Write(wire.Marshal(answer))
	return err
}

// nameGroups logs that a tenant asks for its groups by name. All its hosts may begin at once, and one command serves them all.
func (c *controller) nameGroups(ctx context.Context, t id.Tenant) error {
	_, err, _ := c.namingGroups.Do(t.String(), func() (any, error) {
		if _, err := c.Submit(ctx, &apply.Command{Rollout: &rollout.Command{NamesGroups: t}}); err != nil {
			return nil, err
		}
		return nil, c.readLog(ctx)
	})
	return err
}
