package main

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The long list has most of the tenant's entries. The short ones are so many that overlaps must be looked for.
const longList, shortLists = 45_000, 80

func putList(name string, first policy.Addr, n int) change.Edit {
	entries := many(n, func(i int) policy.Prefix { return (first + policy.Addr(2*i)).Network(32) })
	return change.Edit{PutList: &change.PutList{Name: name, Entries: policy.NetworksOf(entries...)}}
}

func firstLists() []change.Edit {
	return append(many(shortLists, func(i int) change.Edit { return putList(fmt.Sprint("l", i), policy.Addr(30+i)<<24, 50) }), putList("feed", 20<<24, longList))
}

func allowFeed() change.Edit {
	toFeed := rule(1)
	toFeed.Rule.CIDR, toFeed.PeerName = policy.Prefix{}, policy.ListMark+"feed"
	return change.Edit{AddRule: &change.AddRule{Group: group(1), Rule: toFeed}}
}

// tryLists uses a tenant of its own, since the other's window has no room for so many entries.
func (r *rig) tryLists() {
	r.tenant = r.must(apply.Command{CreateTenant: &apply.CreateTenant{Name: "listed"}}).Tenant
	r.must(r.edits(append(firstLists(), change.Edit{CreateGroup: &change.CreateGroup{Name: group(1).Name}}, allowFeed())...))
	r.must(r.edits(change.Edit{CreateVM: &change.CreateVM{Name: "v", Count: 20, Groups: []model.GroupRef{group(1)}}}))
	for _, n := range []int{1, 16} {
		r.try(fmt.Sprint("put-list-", n), "", many(n, func(i int) change.Edit { return putList(fmt.Sprint("fresh", i), 21<<24+policy.Addr(i), 1) })...)
		r.try(fmt.Sprint("delete-list-", n), "", many(n, func(i int) change.Edit {
			return change.Edit{DeleteList: &change.DeleteList{Name: fmt.Sprint("fresh", i)}}
		})...)
	}
	r.try("put-list-same", "", putList("feed", 20<<24, longList))
	r.try("put-list-one-more", "", putList("feed", 20<<24, longList+1))
	r.try("put-list-whole", "", putList("feed", 22<<24, longList))
	r.try("put-list-often", "", slices.Repeat([]change.Edit{putList("feed", 23<<24, 1)}, 50)...)
}
