package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// No token is revoked here, and each has a known maker.
func TestKnownTheUpgradeShutsOutTheTokensThatAReviewHasLeftForLast(t *testing.T) {
	f := &fixture{Live: New(), t: t}
	f.operator = f.must(apply.Command{Genesis: &apply.Genesis{Epoch: 7, Revision: revision.Release060}}).Token
	f.tenant = f.newTenant("acme")
	plain := f.child(f.operator, "plain", 0)
	secret := model.HashToken("restorer")
	f.operator = f.must(apply.Command{Restore: &apply.Restore{Epoch: 8, OperatorToken: secret, Revision: revision.Release060}}).Token
	f.must(apply.Command{Suspend: &apply.Suspend{Spared: secret}})
	f.must(apply.Command{Resume: &apply.Resume{Tenants: []id.Tenant{f.tenant}}})
	f.rejoin()
	equal(t, "the hold lasts", f.Ledger().Restoring(), false)
	f.must(apply.Command{Revision: revision.Current})
	equal(t, "the token is suspended", f.Token(plain).Suspended, true)
	known.Issue(t, f.Token(plain).ShutOut)
}
