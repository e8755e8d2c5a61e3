package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// flood sends keyed refusals as a token, without the fixture's checks.
func (f *fixture) flood(actor model.TokenID, n int, message string) {
	for range n {
		f.Apply(&apply.Command{Actor: actor, IdempotencyKey: fmt.Sprint(f.Ledger().Version()), Settle: &apply.Settle{Refusal: model.Refuse(model.CodeInvalid, "", "%s", message)}})
	}
}

func (f *fixture) keyed(actor model.TokenID, key string, edits ...change.Edit) *apply.Command {
	c := f.edits(edits...)
	c.Actor, c.IdempotencyKey = actor, key
	return &c
}

func TestAKeyOutlastsItsOwnSendersLoad(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	short, long := f.keyed(f.operator, "short", createVM("")), f.keyed(f.operator, "long", createVMs("", 30))
	refused := f.keyed(f.operator, "refused", addRule("missing-"+strings.Repeat("x", 50), allowAll))
	first, second := f.Apply(short), f.Apply(long)
	f.Apply(refused)
	f.flood(f.operator, 20_000, strings.Repeat("x", model.MaxMessage))
	f.flood(f.operator, 340_000, "no")
	f.Live = reload(t, f.Live)
	again := f.Apply(short)
	equal(t, "a short answer", fmt.Sprint(again.Version, again.VMs), fmt.Sprint(first.Version, first.VMs))
	again = f.Apply(long)
	equal(t, "a long one", fmt.Sprint(again.Version, again.Err.Code), fmt.Sprint(second.Version, model.CodeAlreadyApplied))
	again = f.Apply(refused)
	equal(t, "a refusal", fmt.Sprint(again.Err.Code, again.Replayed), fmt.Sprint(model.CodeNotFound, true))
	equal(t, "VMs", f.Counts().VMs, 31)
}

func TestKeysMakeRoomAtTheCostOfWhoeverFloods(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	quiet := f.tenantToken(f.tenant)
	var tenants []id.Tenant
	var loud []model.TokenID
	for i := range 4 {
		tenants = append(tenants, f.newTenant(fmt.Sprint("loud", i)))
		loud = append(loud, f.tenantToken(tenants[i]))
	}
	shrink := func() {
		rs := f.txn.Receipts()
		rs.Recent.Least, rs.Recent.Most, rs.Long.Budget, rs.Share, rs.Budget = 300, 300, 20_000, 50_000, 100_000
	}
	shrink()
	create := f.keyed(quiet, "create", createVMs("", 30))
	first := f.Apply(create)
	for range 6 {
		f.flood(quiet, 20, strings.Repeat("q", 100))
		for _, token := range loud {
			f.flood(token, 50, strings.Repeat("x", 1000))
		}
		f.Live = reload(t, f.Live)
		shrink()
	}
	again := f.Apply(create)
	equal(t, "the answer", fmt.Sprint(again.Version, again.VMs), fmt.Sprint(first.Version, first.VMs))

	for _, tenant := range tenants {
		f.Apply(&apply.Command{Actor: f.operator, DeleteTenant: &apply.DeleteTenant{Tenant: tenant}})
	}
	f.flood(quiet, 300, "no")
	equal(t, "tenants with keys or answers", len(f.txn.Receipts().Queues)+len(f.txn.Receipts().Long.Queues), 1)
	keys := 0
	for i := range f.txn.Receipts().ByKey {
		keys += f.txn.Receipts().ByKey[i].Versions.Len()
	}
	equal(t, "keys", keys, 1+120+300)
}

func TestAKeyLastsThreeMinutesHoweverManyFollowIt(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	actor, start := f.tenantToken(f.tenant), model.Time(2e12)
	send := func(key string, at model.Time) {
		f.txn.Receipts().Recent.Least, f.txn.Receipts().Share = 100, 0
		f.Apply(&apply.Command{At: at, Actor: actor, IdempotencyKey: key, Settle: &apply.Settle{Refusal: model.Refuse(model.CodeInvalid, "", "no")}})
	}
	const every = 20 // ms
	for at := start; at < start+2*receipt.KeyLife; at += every {
		send(fmt.Sprint(at), at)
		if at == start+receipt.KeyLife/2 {
			f.Live = reload(t, f.Live)
		}
		if oldest := max(start, at-receipt.KeyLife); f.txn.Receipts().LookUp(f.tenant, receipt.ScopedKey(f.Token(actor), fmt.Sprint(oldest))) == nil {
			t.Fatalf("a key is forgotten after %d ms", at-oldest)
		}
	}
	equal(t, "older keys are forgotten", f.txn.Receipts().Recent.Count <= int((receipt.KeyLife+receipt.KeyDateEvery)/every)+1, true)
}

func TestAHugeRefusalOfAnEarlierReleaseIsNotCopiedAgain(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	key := receipt.ScopedKey(f.Token(f.operator), "key")
	f.txn.Receipts().Add(id.Fleet, &receipt.Receipt{Version: f.txn.Ledger().Next(), Key: key, Answer: cbor.ByteString(model.Marshal(model.Refuse(model.CodeInvalid, "", "%s", strings.Repeat("x", 1<<20))))})
	equal(t, "the code", f.Apply(f.keyed(f.operator, "key", createVM(""))).Err.Code, model.CodeInvalid)
	equal(t, "cut", len(f.txn.Receipts().LookUp(id.Fleet, key).Answer) < 2*model.MaxMessage, true)
}

func (f *fixture) limitedToken() model.TokenID {
	scope := model.Scope{Groups: []id.Group{f.TenantEntry(f.tenant).DefaultGroup}}
	return f.must(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken("limited"), Scope: scope}}).Token
}

func TestALimitedTokensRefusalIsItsKeysAnswer(t *testing.T) {
	f := &fixture{Live: New(), t: t}
	f.operator = f.must(apply.Command{Genesis: &apply.Genesis{Epoch: 7, OperatorToken: model.HashToken("operator"), Revision: revision.Current}}).Token
	f.tenant = f.newTenant("acme")
	limited, full := f.limitedToken(), f.tenantToken(f.tenant)
	first := f.Apply(f.keyed(limited, "key", createGroup("new"))).Err
	equal(t, "the first answer", first.Code, model.CodeForbidden)
	equal(t, "a retry has its words", strings.HasPrefix(f.Apply(f.keyed(limited, "key", createGroup("new"))).Err.Message, first.Message), true)
	equal(t, "another token is refused", f.Apply(f.keyed(full, "key", createGroup("new"))).Err != nil, true)
}

func TestALimitedTokenLearnsOnlyTheGistOfAnAnswerThatItMayNotAskFor(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	limited, full := f.limitedToken(), f.tenantToken(f.tenant)
	send := func(actor model.TokenID, key string) model.Result {
		return f.Apply(f.keyed(actor, key, createGroup("secret")))
	}
	made, refused := send(full, "made"), send(full, "refused")

	got := send(limited, "made")
	equal(t, "a success", got.Err.Code, model.CodeAlreadyApplied)
	equal(t, "what it shows", string(model.Marshal(&got.Made)), string(model.Marshal(&model.Made{})))
	got = send(limited, "refused")
	equal(t, "a refusal", got.Err.Code, refused.Err.Code)
	equal(t, "it shows the words", strings.Contains(got.Err.Message, "secret"), false)

	again := send(full, "made")
	equal(t, "the success that is kept", string(model.Marshal(&again.Made)), string(model.Marshal(&made.Made)))
	equal(t, "the refusal is kept", strings.Contains(send(full, "refused").Err.Message, "secret"), true)
}

func TestASuspensionLeavesAKeyItsWholeAnswer(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	limited, full := f.limitedToken(), f.tenantToken(f.tenant)
	send := func(actor model.TokenID) model.Result { return f.Apply(f.keyed(actor, "key", createGroup("new"))) }
	first := send(full)
	f.change(suspendTenant)
	again := send(full)
	equal(t, "the retry's refusal", again.Err, nil)
	equal(t, "what it shows", string(model.Marshal(&again.Made)), string(model.Marshal(&first.Made)))
	equal(t, "a limited token's retry", send(limited).Err.Code, model.CodeAlreadyApplied)
}
