// Package state is the state machine that controllers replicate. It alone
// validates writes, issues ids, places VMs and hands out addresses. It does no
// I/O and reads no clock, so the same commands give the same bytes everywhere.
//
// A State holds records, which snapshots store, and indexes, which are worked
// out from records as they are stored and loaded. Apply needs exclusive access.
// All other methods only read, and may run at the same time as each other.
package state

import (
	"sync"

	"github.com/tidwall/btree"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// State is everything that the cluster has agreed on.
type State struct {
	ledger *rollout.Ledger
	issued counters

	vms      records[id.VM, VM]
	groups   records[id.Group, Group]
	tokens   records[TokenID, Token]
	floating records[policy.Addr, Floating]
	// copying lets readers take snapshots: the ledger marks what it shares.
	copying sync.Mutex

	tenants            map[id.Tenant]*tenant
	hosts              map[id.Host]*host
	images             btree.Map[string, *Image] // by fold.Text(Name)
	controllers        []*Controller             // by Node, and replaced whole
	controllersChanged id.Version
	addresses          addresses
	followers          map[id.Tenant][]id.Version // see Enforced; only appended to and cut from the front
	retired            map[id.Tenant][]secretMark // only appended to
	requests           requests
	receipts           *receipts
	awaited            map[id.Tenant][]awaited // in order
	oldTrail           []Record

	writing    write // used again for each command
	prefetcher prefetcher

	// The rest is indexes.
	tenantNames btree.Map[string, id.Tenant]
	hostNames   btree.Map[string, id.Host]
	groupUses   map[id.Group]*groupUse
	tokenHashes map[[32]byte]*Token
	tokensOf    map[id.Tenant]*btree.Map[TokenID, *Token]
	expiring    records[TokenID, Token]
	holders     map[policy.Addr]id.VM // of own and floating addresses
	imageUses   map[string]int
	openHosts   *btree.BTreeG[slot]
	asked       *btree.BTreeG[askedVM]
	loaded      id.Version // of the snapshot that it came from, if any
	ruleCount   int
	atFlowLimit int // VMs
}

type tenant struct {
	Tenant
	vmNames    btree.Map[string, id.VM]
	groupNames btree.Map[string, id.Group]
	floating   btree.Map[policy.Addr, *Floating]

	vmRenames    renames[id.VM]
	groupRenames renames[id.Group]
}

type host struct {
	Host
	vms btree.Map[id.VM, struct{}]
}

// groupUse is what stands in the way of deleting a group.
type groupUse struct {
	members   btree.Map[id.VM, struct{}]
	referrers map[id.Group]int // how many rules of each group have it as their peer
}

// New returns the state before Genesis.
func New() *State {
	s := &State{
		ledger:      rollout.NewLedger(),
		tenants:     map[id.Tenant]*tenant{},
		hosts:       map[id.Host]*host{},
		followers:   map[id.Tenant][]id.Version{},
		retired:     map[id.Tenant][]secretMark{},
		requests:    requests{seen: map[uint64]struct{}{}},
		awaited:     map[id.Tenant][]awaited{},
		groupUses:   map[id.Group]*groupUse{},
		tokenHashes: map[[32]byte]*Token{},
		tokensOf:    map[id.Tenant]*btree.Map[TokenID, *Token]{},
		holders:     map[policy.Addr]id.VM{},
		imageUses:   map[string]int{},
		asked:       btree.NewBTreeGOptions(askedVM.before, btree.Options{NoLocks: true}),
		openHosts:   btree.NewBTreeGOptions(slot.before, btree.Options{Degree: 6}), // each placer copies the nodes that it touches
	}
	s.receipts = newReceipts(func(t id.Tenant) bool { return t == id.Fleet || s.tenants[t] != nil })
	return s
}

// Ledger returns the windows, sessions and floors. Callers only read it.
func (s *State) Ledger() *rollout.Ledger { return s.ledger }
