package state

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestAReproposedCommandAppliesAtMostOnce(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/32")
	create, refusedOnce := f.edits(createVM("")), f.edits(createVM(""))
	create.Request = RequestID{After: f.ledger.Version(), Nonce: 1}
	refusedOnce.Request = RequestID{After: f.ledger.Version(), Nonce: 2}
	made := f.must(create).VMs[0]
	f.refused(refusedOnce, CodePoolDry)
	f.change(Edit{DeleteVM: &VMRef{ID: made}})
	f.clear(f.tenant)
	f.refused(create, CodeDuplicate)
	f.refused(refusedOnce, CodeDuplicate)

	for range requestWindow - 100 {
		f.ledger.Next()
	}
	// Other requests push the two out of memory, and at no version on the way can either apply.
	for n := range uint64(100) {
		f.run(Command{Request: RequestID{After: f.ledger.Version(), Nonce: 3 + n}})
		equal(t, "applied again", f.run(create).Err == nil || f.run(refusedOnce).Err == nil, false)
	}
	equal(t, "requests remembered", f.requests.seen.Len(), 100)
	f.refused(create, CodeStale)
}

func TestIdempotencyKeys(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	keyed := func(actor TokenID, edits ...Edit) Command {
		c := f.edits(edits...)
		c.Actor, c.IdempotencyKey, c.Digest = actor, "key", uint64(len(edits))
		return c
	}
	edits := []Edit{createGroup("web"), addRule("web", allowAll), createVMs("", 2)}
	token := f.tenantToken(f.tenant)
	first := f.must(keyed(token, edits...))
	f.State = reload(t, f.State)
	again := f.must(keyed(f.tenantToken(f.tenant), edits...))
	equal(t, "replayed", again.Replayed && again.Version == first.Version && reflect.DeepEqual(again.Made, first.Made), true)
	equal(t, "VMs", f.Counts().VMs, 2)
	f.refused(keyed(token, createVM("")), CodeKeyReused)

	f.tenant = f.newTenant("other")
	equal(t, "replayed for another tenant", f.must(keyed(f.tenantToken(f.tenant), edits...)).Replayed, false)
}

func TestARefusalIsItsKeysAnswer(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/32")
	f.change(createVM("a"))
	late := f.edits(createVM("b"))
	late.IdempotencyKey = "key"
	f.refused(late, CodePoolDry)
	f.change(deleteVM("a"))
	f.clear(f.tenant)
	f.State = reload(t, f.State)
	f.refused(late, CodePoolDry)
	late.IdempotencyKey = "another"
	f.must(late)
}

func TestAnAttemptCannotOutliveTheAnswerToItsKey(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.receipts.share, f.receipts.recent.least, f.receipts.recent.most = 0, 0, 0 // only the newest keys are kept
	token := f.tenantToken(f.tenant)
	attempt := func(key string, edit Edit) Command {
		c := f.edits(edit)
		c.Actor, c.IdempotencyKey, c.SentAfter = token, key, new(f.ledger.Version())
		return c
	}
	grant := addRule("web", allowAll)
	early := attempt("key", grant)
	f.refused(attempt("key", grant), CodeNotFound) // this answer is lost
	f.must(attempt("web", createGroup("web")))
	late := attempt("key", grant)
	f.refused(attempt("key", grant), CodeNotFound)
	for i := range 2 * f.receipts.kept {
		f.must(attempt(fmt.Sprint(i), createGroup(fmt.Sprint("g", i))))
		if i >= f.receipts.kept-1 {
			f.refused(early, CodeOutdated)
			f.refused(late, CodeOutdated)
		}
	}
}

func TestHistoryIsBoundedAndFair(t *testing.T) {
	dropped, version := 0, id.Version(0)
	h := newHistory(retention{kept: 2, share: 10, budget: 20}, func(packedEntry) { dropped++ })
	push := func(t id.Tenant, n int) {
		for range n {
			version++
			h.push(t, packedEntry{version, 1, fmt.Append(nil, "entry ", version)})
		}
	}
	push(1, 7)
	push(2, 1000)
	equal(t, "beside one runaway tenant", [2]int{len(h.queues[1].marks), len(h.queues[2].marks)}, [2]int{7, 12})
	push(3, 1000)
	push(4, 1000)
	equal(t, "beside three", fmt.Sprintf("%s %d", h.queues[1].bytes, h.spare), "entry 6entry 7 20")
	for v := range version + 2 {
		want := ""
		if v > version-12 && v <= version {
			want = fmt.Sprint("entry ", v)
		}
		equal(t, "found", string(h.queues[4].find(v)), want)
	}
	equal(t, "dropped", dropped, int(version)-20-4*2)
	equal(t, "memory held", cap(h.queues[4].marks)+h.queues[4].cut < 100, true)
	h.forget(4)
	equal(t, "spare after a tenant is gone", h.spare, 10)
}
