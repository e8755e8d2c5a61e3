package state

import (
	"cmp"
	"iter"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// agenda has each tenant's items in the order of their deadlines, and the tenants in the order of their first.
type agenda[T interface{ Before(T) bool }] struct {
	items  cow.Set[dated[T]]
	firsts cow.Set[firstDeadline]
}

type dated[T interface{ Before(T) bool }] struct {
	tenant id.Tenant
	at     Time // never zero in an agenda
	item   T
}

func (a dated[T]) Before(b dated[T]) bool {
	order := cmp.Or(cmp.Compare(a.tenant, b.tenant), cmp.Compare(a.at, b.at))
	return order < 0 || order == 0 && a.item.Before(b.item)
}

type firstDeadline struct {
	at     Time
	tenant id.Tenant
}

func (a firstDeadline) Before(b firstDeadline) bool {
	return a.at < b.at || a.at == b.at && a.tenant < b.tenant
}

// file adds an item or removes it, unless it has no deadline.
func (a *agenda[T]) file(gen cow.Generation, d dated[T], present bool) {
	if d.at == 0 {
		return
	}
	was := a.next(d.tenant)
	if present {
		a.items.Add(gen, d)
	} else {
		a.items.Delete(gen, d)
	}
	if now := a.next(d.tenant); now != was {
		a.firsts.Delete(gen, firstDeadline{was, d.tenant})
		if now != 0 {
			a.firsts.Add(gen, firstDeadline{now, d.tenant})
		}
	}
}

func (a *agenda[T]) of(t id.Tenant) iter.Seq2[Time, T] {
	return func(yield func(Time, T) bool) {
		for d := range a.items.From(dated[T]{tenant: t}) {
			if d.tenant != t || !yield(d.at, d.item) {
				return
			}
		}
	}
}

// next is zero for a tenant that has no item.
func (a *agenda[T]) next(t id.Tenant) Time {
	for at := range a.of(t) {
		return at
	}
	return 0
}

func (a *agenda[T]) tenantsDue(now Time) (tenants []id.Tenant) {
	for first := range a.firsts.All() {
		if first.at > now {
			break
		}
		tenants = append(tenants, first.tenant)
	}
	return tenants
}
