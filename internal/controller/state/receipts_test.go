package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// flood sends keyed refusals as a token, without the fixture's checks.
func (f *fixture) flood(actor TokenID, n int, message string) {
	for range n {
		f.Apply(&Command{Actor: actor, IdempotencyKey: fmt.Sprint(f.ledger.Version()), Settle: &Settle{Refusal: refuse(CodeInvalid, "", "%s", message)}})
	}
}

func (f *fixture) keyed(actor TokenID, key string, edits ...Edit) *Command {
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
	f.flood(f.operator, 20_000, strings.Repeat("x", MaxMessage))
	f.flood(f.operator, 340_000, "no")
	f.State = reload(t, f.State)
	again := f.Apply(short)
	equal(t, "a short answer", fmt.Sprint(again.Version, again.VMs), fmt.Sprint(first.Version, first.VMs))
	again = f.Apply(long)
	equal(t, "a long one", fmt.Sprint(again.Version, again.Err.Code), fmt.Sprint(second.Version, CodeAlreadyApplied))
	again = f.Apply(refused)
	equal(t, "a refusal", fmt.Sprint(again.Err.Code, again.Replayed), fmt.Sprint(CodeNotFound, true))
	equal(t, "VMs", f.Counts().VMs, 31)
}

func TestKeysMakeRoomAtTheCostOfWhoeverFloods(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	quiet := f.tenantToken(f.tenant)
	var tenants []id.Tenant
	var loud []TokenID
	for i := range 4 {
		tenants = append(tenants, f.newTenant(fmt.Sprint("loud", i)))
		loud = append(loud, f.tenantToken(tenants[i]))
	}
	shrink := func() {
		rs := f.receipts
		rs.recent.least, rs.recent.most, rs.long.budget, rs.share, rs.budget = 300, 300, 20_000, 50_000, 100_000
	}
	shrink()
	create := f.keyed(quiet, "create", createVMs("", 30))
	first := f.Apply(create)
	for range 6 {
		f.flood(quiet, 20, strings.Repeat("q", 100))
		for _, token := range loud {
			f.flood(token, 50, strings.Repeat("x", 1000))
		}
		f.State = reload(t, f.State)
		shrink()
	}
	again := f.Apply(create)
	equal(t, "the answer", fmt.Sprint(again.Version, again.VMs), fmt.Sprint(first.Version, first.VMs))

	for _, tenant := range tenants {
		f.Apply(&Command{Actor: f.operator, DeleteTenant: &DeleteTenant{Tenant: tenant}})
	}
	f.flood(quiet, 300, "no")
	equal(t, "tenants with keys or answers", len(f.receipts.queues)+len(f.receipts.long.queues), 1)
	keys := 0
	for i := range f.receipts.byKey {
		keys += f.receipts.byKey[i].versions.Len()
	}
	equal(t, "keys", keys, 1+120+300)
}

func TestAKeyLastsThreeMinutesHoweverManyFollowIt(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	actor, start := f.tenantToken(f.tenant), Time(2e12)
	send := func(key string, at Time) {
		f.receipts.recent.least, f.receipts.share = 100, 0
		f.Apply(&Command{At: at, Actor: actor, IdempotencyKey: key, Settle: &Settle{Refusal: refuse(CodeInvalid, "", "no")}})
	}
	const every = 20 // ms
	for at := start; at < start+2*keyLife; at += every {
		send(fmt.Sprint(at), at)
		if at == start+keyLife/2 {
			f.State = reload(t, f.State)
		}
		if oldest := max(start, at-keyLife); f.receipts.lookUp(f.tenant, scopedKey(f.Token(actor), fmt.Sprint(oldest))) == nil {
			t.Fatalf("a key is forgotten after %d ms", at-oldest)
		}
	}
	equal(t, "older keys are forgotten", f.receipts.recent.count <= int((keyLife+keyDateEvery)/every)+1, true)
}

func TestAHugeRefusalOfAnEarlierReleaseIsNotCopiedAgain(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	key := scopedKey(f.Token(f.operator), "key")
	f.receipts.add(id.Fleet, &receipt{Version: f.ledger.Next(), Key: key, Answer: cbor.ByteString(marshal(refuse(CodeInvalid, "", "%s", strings.Repeat("x", 1<<20))))})
	equal(t, "the code", f.Apply(f.keyed(f.operator, "key", createVM(""))).Err.Code, CodeInvalid)
	equal(t, "cut", len(f.receipts.lookUp(id.Fleet, key).Answer) < 2*MaxMessage, true)
}

func (f *fixture) limitedToken() TokenID {
	scope := Scope{Groups: []id.Group{f.tenants.Get(f.tenant).DefaultGroup}}
	return f.must(Command{CreateToken: &CreateToken{Role: RoleTenant, Tenant: f.tenant, Hash: HashToken("limited"), Scope: scope}}).Token
}

func TestALimitedTokensRefusalIsItsKeysAnswer(t *testing.T) {
	f := &fixture{State: New(), t: t}
	f.operator = f.must(Command{Genesis: &Genesis{Epoch: 7, OperatorToken: HashToken("operator"), Revision: revision.Current}}).Token
	f.tenant = f.newTenant("acme")
	limited, full := f.limitedToken(), f.tenantToken(f.tenant)
	first := f.Apply(f.keyed(limited, "key", createGroup("new"))).Err
	equal(t, "the first answer", first.Code, CodeForbidden)
	equal(t, "a retry has its words", strings.HasPrefix(f.Apply(f.keyed(limited, "key", createGroup("new"))).Err.Message, first.Message), true)
	equal(t, "another token is refused", f.Apply(f.keyed(full, "key", createGroup("new"))).Err != nil, true)
}

func TestALimitedTokenLearnsOnlyTheGistOfAnAnswerThatItMayNotAskFor(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	limited, full := f.limitedToken(), f.tenantToken(f.tenant)
	send := func(actor TokenID, key string) Result { return f.Apply(f.keyed(actor, key, createGroup("secret"))) }
	made, refused := send(full, "made"), send(full, "refused")

	got := send(limited, "made")
	equal(t, "a success", got.Err.Code, CodeAlreadyApplied)
	equal(t, "what it shows", string(marshal(&got.Made)), string(marshal(&Made{})))
	got = send(limited, "refused")
	equal(t, "a refusal", got.Err.Code, refused.Err.Code)
	equal(t, "it shows the words", strings.Contains(got.Err.Message, "secret"), false)

	again := send(full, "made")
	equal(t, "the success that is kept", string(marshal(&again.Made)), string(marshal(&made.Made)))
	equal(t, "the refusal is kept", strings.Contains(send(full, "refused").Err.Message, "secret"), true)
}

func TestASuspensionLeavesAKeyItsWholeAnswer(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	limited, full := f.limitedToken(), f.tenantToken(f.tenant)
	send := func(actor TokenID) Result { return f.Apply(f.keyed(actor, "key", createGroup("new"))) }
	first := send(full)
	f.change(suspendTenant)
	again := send(full)
	equal(t, "the retry's refusal", again.Err, nil)
	equal(t, "what it shows", string(marshal(&again.Made)), string(marshal(&first.Made)))
	equal(t, "a limited token's retry", send(limited).Err.Code, CodeAlreadyApplied)
}
