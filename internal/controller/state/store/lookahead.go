package store

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Lookahead gathers what is soon to be read or written, and then brings it all into the processor's cache at once.
// One goroutine may use it again and again.
type Lookahead struct {
	probes []cow.Probe
	keys   key
	sum    int // keeps the compiler from dropping the reads
}

// atOnce is about as many look-ups as can overlap.
const atOnce = 32

func (l *Lookahead) add(t cow.Tree, k key) {
	l.keys = append(l.keys, k...)
	l.probes = append(l.probes, cow.Probe{Tree: t, Key: l.keys[len(l.keys)-len(k):]})
}

// Group asks for a group's record.
func (l *Lookahead) Group(t *TenantEntry, g id.Group) {
	l.add(t.pages, newKey().kind(keyGroup).group(g))
}

// Referrer asks for the count of a group's rules that name a peer.
func (l *Lookahead) Referrer(t *TenantEntry, peer, g id.Group) {
	l.add(t.pages, newKey().use(peer, useReferrer).group(g))
}

// Member asks for a VM's place in a group, and for the group's name and count of members.
func (l *Lookahead) Member(t *TenantEntry, g id.Group, v id.VM) {
	l.Group(t, g)
	l.add(t.pages, newKey().use(g, useCount))
	l.add(t.pages, newKey().use(g, useMember).vm(v))
}

// Resident asks for a VM's place on a host, which may be nil.
func (l *Lookahead) Resident(h *HostEntry, v id.VM) {
	if h != nil {
		l.add(h.residents, newKey().vm(v))
	}
}

// VM asks for a VM's record.
func (l *Lookahead) VM(t *TenantEntry, v id.VM) { l.add(t.pages, newKey().kind(keyVM).vm(v)) }

// VMName asks for the place of a VM's name.
func (l *Lookahead) VMName(t *TenantEntry, name string) {
	l.add(t.pages, nameKey(keyVMName, fold.Text(name)))
}

// Owner asks for the entry that says whose a VM is.
func (l *Lookahead) Owner(s *View, v id.VM) { l.add(s.vmOwners, newKey().vm(v)) }

// Holder asks for the entry that says who has an address.
func (l *Lookahead) Holder(s *View, t id.Tenant, a policy.Addr) {
	l.add(s.holders, newKey().number(uint32(a)).number(uint32(t)))
}

// Read reads all that has been asked for since its last call.
func (l *Lookahead) Read() {
	l.sum += cow.Prefetch(l.probes)
	l.reset()
}

func (l *Lookahead) reset() {
	clear(l.probes)
	l.probes, l.keys = l.probes[:0], l.keys[:0]
}

// Wanted names a VM. Its tenant is zero if that is not known.
type Wanted struct {
	Tenant id.Tenant
	VM     id.VM
}

// ReadVMs gives use each of some VMs, as nil if it does not exist. It is several times quicker than a look-up for each.
func (l *Lookahead) ReadVMs(s *View, wanted []Wanted, use func(*Wanted, model.PackedVM)) {
	for some := range slices.Chunk(wanted, atOnce) {
		for _, w := range some {
			if w.Tenant == 0 {
				l.Owner(s, w.VM)
			}
		}
		l.Read()
		tenantOf := func(w *Wanted) id.Tenant {
			if w.Tenant == 0 {
				w.Tenant = s.OwnerOfVM(w.VM)
			}
			return w.Tenant
		}
		cow.GetEach(&s.tenants, some, tenantOf, func(w *Wanted, t *TenantEntry) {
			if t == nil {
				t = &emptyTenant
			}
			l.VM(t, w.VM)
		})
		l.sum += cow.GetAll(l.probes, func(i int, packed []byte) { use(&some[i], packed) })
		l.reset()
	}
}

// ReadVM is VM for a caller that has room for it, such as on its stack. It returns that room, or nil.
func (t *TenantEntry) ReadVM(v id.VM, room *model.VM) *model.VM { return unpackVM(t.PackedVM(v), room) }

// PrefetchVMs brings the VMs that some items name into the cache. The result means nothing, but the caller must use it.
func PrefetchVMs[T any](s *View, items []T, vmOf func(*T) id.VM) int {
	wanted := make([]Wanted, len(items))
	for i := range items {
		wanted[i].VM = vmOf(&items[i])
	}
	var l Lookahead
	l.ReadVMs(s, wanted, func(*Wanted, model.PackedVM) {})
	return l.sum
}

// EachToken looks up the token of each item, which is nil if it does not exist. The cache misses overlap.
func EachToken[T any](s *View, items []T, key func(*T) model.TokenID, use func(*T, *model.Token)) {
	cow.GetEach(&s.tokens, items, key, use)
}

// EachTenant is EachToken for tenants.
func EachTenant[T any](s *View, items []T, key func(*T) id.Tenant, use func(*T, *TenantEntry)) {
	cow.GetEach(&s.tenants, items, key, use)
}

// Peek reads fields that lie about a cache line apart. The result means nothing, but the caller must use it.
func (t *TenantEntry) Peek() int {
	return int(t.ID) + t.Quotas.Rules + t.Usage.Rules + t.floating.Len() + len(t.Quarantines) + len(t.groupRenames.list)
}

// eachPacked yields the records of one kind in some tenants, in order. Most have only a page or two, so their misses are overlapped.
func eachPacked(tenants []*TenantEntry, kind byte, yield func([]byte) bool) {
	var l Lookahead
	prefix := []byte{kind}
	for some := range slices.Chunk(tenants, atOnce) {
		for _, t := range some {
			l.add(t.pages, prefix)
		}
		l.Read()
		for _, t := range some {
			if !t.pages.ScanWhile(prefix, nil, func(_, record []byte) bool { return yield(record) }) {
				return
			}
		}
	}
}
