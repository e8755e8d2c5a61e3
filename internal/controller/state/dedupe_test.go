package state

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
)

func TestAReproposedCommandAppliesAtMostOnce(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/32")
	create, refusedOnce := f.edits(createVM("")), f.edits(createVM(""))
	create.Request = model.RequestID{After: f.Ledger().Version(), Nonce: 1}
	refusedOnce.Request = model.RequestID{After: f.Ledger().Version(), Nonce: 2}
	made := f.must(create).VMs[0]
	f.refused(refusedOnce, model.CodePoolDry)
	f.change(change.Edit{DeleteVM: &model.VMRef{ID: made}})
	f.clear(f.tenant)
	f.refused(create, model.CodeDuplicate)
	f.refused(refusedOnce, model.CodeDuplicate)

	for range receipt.RequestWindow - 100 {
		f.txn.Ledger().Next()
	}
	// Other requests push the two out of memory, and at no version on the way can either apply.
	for n := range uint64(100) {
		f.run(apply.Command{Request: model.RequestID{After: f.Ledger().Version(), Nonce: 3 + n}})
		equal(t, "applied again", f.run(create).Err == nil || f.run(refusedOnce).Err == nil, false)
	}
	equal(t, "requests remembered", f.txn.Requests().Seen.Len(), 100)
	f.refused(create, model.CodeStale)
}

func TestIdempotencyKeys(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	keyed := func(actor model.TokenID, edits ...change.Edit) apply.Command {
		c := f.edits(edits...)
		c.Actor, c.IdempotencyKey, c.Digest = actor, "key", uint64(len(edits))
		return c
	}
	edits := []change.Edit{createGroup("web"), addRule("web", allowAll), createVMs("", 2)}
	token := f.tenantToken(f.tenant)
	first := f.must(keyed(token, edits...))
	f.Live = reload(t, f.Live)
	again := f.must(keyed(f.tenantToken(f.tenant), edits...))
	equal(t, "replayed", again.Replayed && again.Version == first.Version && reflect.DeepEqual(again.Made, first.Made), true)
	equal(t, "VMs", f.Counts().VMs, 2)
	f.refused(keyed(token, createVM("")), model.CodeKeyReused)

	f.tenant = f.newTenant("other")
	equal(t, "replayed for another tenant", f.must(keyed(f.tenantToken(f.tenant), edits...)).Replayed, false)
}

func TestARefusalIsItsKeysAnswer(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/32")
	f.change(createVM("a"))
	late := f.edits(createVM("b"))
	late.IdempotencyKey = "key"
	f.refused(late, model.CodePoolDry)
	f.change(deleteVM("a"))
	f.clear(f.tenant)
	f.Live = reload(t, f.Live)
	f.refused(late, model.CodePoolDry)
	late.IdempotencyKey = "another"
	f.must(late)
}

func TestAnAttemptCannotOutliveTheAnswerToItsKey(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.txn.Receipts().Share, f.txn.Receipts().Recent.Least, f.txn.Receipts().Recent.Most = 0, 0, 0 // only the newest keys are kept
	token := f.tenantToken(f.tenant)
	attempt := func(key string, edit change.Edit) apply.Command {
		c := f.edits(edit)
		c.Actor, c.IdempotencyKey, c.SentAfter = token, key, new(f.Ledger().Version())
		return c
	}
	grant := addRule("web", allowAll)
	early := attempt("key", grant)
	f.refused(attempt("key", grant), model.CodeNotFound) // this answer is lost
	f.must(attempt("web", createGroup("web")))
	late := attempt("key", grant)
	f.refused(attempt("key", grant), model.CodeNotFound)
	for i := range 2 * f.txn.Receipts().Kept {
		f.must(attempt(fmt.Sprint(i), createGroup(fmt.Sprint("g", i))))
		if i >= f.txn.Receipts().Kept-1 {
			f.refused(early, model.CodeOutdated)
			f.refused(late, model.CodeOutdated)
		}
	}
}
