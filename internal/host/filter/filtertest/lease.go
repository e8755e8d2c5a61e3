package filtertest

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

const shortLease = time.Minute

func nothingPassesWithoutALease(w *world) {
	a, b := w.pair(w.h2)
	local := w.boot(red, w.h1, servers)
	w.enforce(red, add(servers, allIngress), add(clients, allIngress))
	w.restart(w.h1)
	w.refused(a, b, https)
	w.refused(b, a, https)
	w.refused(a, local, https)
	w.refused(a, outsider(w.h1, stranger), https)
	w.refused(outsider(w.h1, stranger), a, https)

	w.lease(w.h1, longLease)
	w.open(a, b, https)
	w.open(a, local, https)
}

func leaseEndsAtItsDeadline(w *world) {
	a, b := w.pair(w.h2)
	w.allowServices()
	w.enforce(red, add(clients, allIngress))
	w.restart(w.h1)
	w.lease(w.h1, -time.Millisecond)
	w.refused(a, b, https)

	w.lease(w.h1, shortLease)
	flows := append(w.openAll(a, b), w.openAll(b, a)...)
	w.net.Sleep(shortLease)
	for _, f := range flows {
		f.dropped()
	}
	w.refused(a, b, https)

	// The records outlast the lapse.
	w.lease(w.h1, longLease)
	for _, f := range flows {
		f.back.passes()
	}
}

func endLeaseStopsAllAtOnce(w *world) {
	a, b := w.pair(w.h2)
	w.allowServices()
	w.enforce(red, add(clients, allIngress))
	flows := append(w.openAll(a, b), w.openAll(b, a)...)
	before := w.state(w.h1)
	w.must(w.h1.EndLease())
	for _, f := range flows {
		f.dropped()
	}
	w.refused(a, b, https)
	w.refused(b, a, https)
	if s := w.state(w.h1); !s.LeasedUntil.IsZero() || s.Token != before.Token || s.Head != before.Head {
		w.t.Errorf("the state went from %+v to %+v", before, s)
	}

	// A later session's lease counts, though it ends sooner than the one that was given back.
	w.lease(w.h1, shortLease)
	w.open(a, b, https)
}

func extendNeverShortens(w *world) {
	a, b := w.pair(w.h2)
	w.allowServices()
	until := w.state(w.h1).LeasedUntil.Add(time.Second)
	w.must(w.h1.Extend(until))
	w.lease(w.h1, shortLease)
	w.net.Sleep(shortLease)
	w.open(a, b, https)
	if got := w.state(w.h1).LeasedUntil; !got.Equal(until) {
		w.t.Errorf("leased until %v, want %v", got, until)
	}
}

func wipeStartsANewLife(w *world) {
	a, b := w.pair(w.h2)
	local := w.boot(red, w.h1, servers)
	w.allowServices()
	flows := append(w.openAll(a, b), w.openAll(a, local)...)
	w.must(w.h1.Remember([]byte("memo")))
	before := w.state(w.h1)
	allDropped := func() {
		for _, f := range flows {
			f.dropped()
		}
		w.refused(b, a, ssh)
		w.refused(a, outsider(w.h1, stranger), https)
		w.net.Settle()
	}

	w.h1.Wipe()
	allDropped()
	if s := w.state(w.h1); s.Token == before.Token || s.Token == 0 || s.Head != 0 || s.Epoch != 0 || len(s.Memo)+len(s.Tenants) != 0 || !s.LeasedUntil.IsZero() {
		w.t.Errorf("the state after a wipe is %+v, and was %+v", s, before)
	}
	w.reset(w.h1)
	allDropped()

	w.lease(w.h1, longLease)
	w.openAll(a, b)
}

func resetKeepsLeaseAndFlows(w *world) {
	a, b := w.pair(w.h2)
	w.allowServices()
	kept, cut := w.open(a, b, dns), w.open(a, b, https)
	memo := bytes.Repeat([]byte{0, 0xff, '"', '\n'}, filter.MaxMemo/4)
	w.must(w.h1.Remember(memo))
	token := w.state(w.h1).Token

	w.change(red, remove(servers, from(clients, https)))
	w.reset(w.h1)
	w.reset(w.h2)
	kept.back.passes()
	cut.dropped()
	if s := w.state(w.h1); s.Token != token || s.Epoch != epoch || s.Head != w.head() || !bytes.Equal(s.Memo, memo) ||
		!slices.Equal(slices.Sorted(slices.Values(s.Tenants)), []id.Tenant{blue, red}) {
		w.t.Errorf("the state after a reset is %+v", s)
	}
}

func updatesOutOfOrderAreRefused(w *world) {
	a, b := w.pair(w.h1)
	w.enforce(red, add(servers, from(clients, ssh)))
	stale := w.snapshot(w.head())
	w.enforce(red, remove(servers, from(clients, ssh)), add(servers, from(clients, https)))
	head := w.head()
	grant := []policy.Edit{{Tenant: red, Floor: head + 2, Ops: policy.AppendChange(nil, head+2, add(servers, allIngress))}}
	for name, u := range map[string]*policy.Update{
		"after a gap":       {Epoch: epoch, From: head + 1, To: head + 2, Edits: grant},
		"from the past":     {Epoch: epoch, From: head - 1, To: head + 2, Edits: grant},
		"of another epoch":  {Epoch: epoch + 1, From: head, To: head + 2, Edits: grant},
		"an older snapshot": stale,
	} {
		if err := w.h1.Apply(u); !errors.Is(err, policy.ErrOutOfOrder) {
			w.t.Errorf("an update %s gave %v", name, err)
		}
		if got := w.state(w.h1).Head; got != head {
			w.t.Errorf("an update %s moved the head from %d to %d", name, head, got)
		}
		w.refused(a, b, ssh)
		w.open(a, b, https)
		w.reset(w.h1)
	}
}

func aTenantCatchesUpBehindTheHead(w *world) {
	a, b := w.pair(w.h1)
	w.allowServices()
	h, cut := w.h1, w.open(a, b, https)
	behind := policy.Lags{{Tenant: red, Head: h.head}}
	w.change(red, remove(servers, from(clients, https)))
	w.net.Settle()
	w.must(h.Apply(&policy.Update{Epoch: epoch, From: h.head, To: w.head(), Behind: behind}))
	cut.back.passes()
	if s := w.state(h); s.Head != w.head() || !slices.Equal(s.Behind, behind) {
		w.t.Errorf("with a tenant left behind, the state is %+v", s)
	}

	w.net.Settle()
	edits := []policy.Edit{{Tenant: red, Floor: h.floor, Ops: w.opsAfter(red, h.head)}}
	h.head = w.head()
	w.must(h.Apply(&policy.Update{Epoch: epoch, From: h.head, To: h.head, Edits: edits}))
	cut.dropped()
	if s := w.state(h); len(s.Behind) > 0 {
		w.t.Errorf("%v are still behind", s.Behind)
	}
}
