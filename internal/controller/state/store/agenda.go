package store

import (
	"cmp"
	"iter"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Agenda has each tenant's items in the order of their deadlines, and the tenants in the order of their first.
type Agenda[T interface{ Before(T) bool }] struct {
	items  cow.Set[Dated[T]]
	firsts cow.Set[firstDeadline]
}

type Dated[T interface{ Before(T) bool }] struct {
	Tenant id.Tenant
	At     model.Time // never zero in an agenda
	Item   T
}

func (a Dated[T]) Before(b Dated[T]) bool {
	order := cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.At, b.At))
	return order < 0 || order == 0 && a.Item.Before(b.Item)
}

type firstDeadline struct {
	at     model.Time
	tenant id.Tenant
}

func (a firstDeadline) Before(b firstDeadline) bool {
	return a.at < b.at || a.at == b.at && a.tenant < b.tenant
}

// file adds an item or removes it, unless it has no deadline.
func (a *Agenda[T]) file(gen cow.Generation, d Dated[T], present bool) {
	if d.At == 0 {
		return
	}
	was := a.Next(d.Tenant)
	if present {
		a.items.Add(gen, d)
	} else {
		a.items.Delete(gen, d)
	}
	if now := a.Next(d.Tenant); now != was {
		a.firsts.Delete(gen, firstDeadline{was, d.Tenant})
		if now != 0 {
			a.firsts.Add(gen, firstDeadline{now, d.Tenant})
		}
	}
}

func (a *Agenda[T]) Of(t id.Tenant) iter.Seq2[model.Time, T] {
	return func(yield func(model.Time, T) bool) {
		for d := range a.items.From(Dated[T]{Tenant: t}) {
			if d.Tenant != t || !yield(d.At, d.Item) {
				return
			}
		}
	}
}

// Next is zero for a tenant that has no item.
func (a *Agenda[T]) Next(t id.Tenant) model.Time {
	for at := range a.Of(t) {
		return at
	}
	return 0
}

func (a *Agenda[T]) TenantsDue(now model.Time) (tenants []id.Tenant) {
	for first := range a.firsts.All() {
		if first.at > now {
			break
		}
		tenants = append(tenants, first.tenant)
	}
	return tenants
}
