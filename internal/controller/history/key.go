package history

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Key is something that records are found by.
type Key struct {
	kind   kind
	tenant id.Tenant
	number uint64
	name   string
}

// The kinds, and hash, are part of the stored format.
type kind byte

const (
	tenantKey kind = iota
	tokenKey
	groupKey
	vmKey
	addressKey
	groupNameKey
	vmNameKey
	quarantineKey
	confirmationKey
	rulesKey
	machinesKey
	completionKey
	tokenNameKey
	blocksKey
	listKey
	sequelsKey
	rangesKey
	rangedAddressKey
)

// Tenant finds all that was done to a tenant, or to id.Fleet.
func Tenant(t id.Tenant) Key { return Key{kind: tenantKey, tenant: t} }

// Token finds what a token did.
func Token(t model.TokenID) Key { return Key{kind: tokenKey, number: uint64(t)} }

// TokenName finds what all the tokens of a name did, whoever owns them, and revoked or not.
func TokenName(name string) Key { return nameKey(tokenNameKey, id.Fleet, name) }

// Group finds changes to a group, its rules and its members.
func Group(t id.Tenant, g id.Group) Key { return Key{kind: groupKey, tenant: t, number: uint64(g)} }

// VM finds changes to a VM and its memberships.
func VM(t id.Tenant, v id.VM) Key { return Key{kind: vmKey, tenant: t, number: uint64(v)} }

// Quarantines finds changes to those of a whole tenant.
func Quarantines(t id.Tenant) Key { return Key{kind: quarantineKey, tenant: t} }

// Address finds when a pool's address changed hands.
func Address(a policy.Addr) Key { return Key{kind: addressKey, number: uint64(a)} }

// Sequels finds all that a tenant's trail does not show: see Record.IsSequel. Those from before release 0.6.0 lack the key.
func Sequels(t id.Tenant) Key { return Key{kind: sequelsKey, tenant: t} }

// Machines finds changes to the addresses of hosts and controllers.
var Machines = Key{kind: machinesKey}

// rulesOf finds changes to a group and its rules, however many its members have had.
func rulesOf(t id.Tenant, g id.Group) Key { return Key{kind: rulesKey, tenant: t, number: uint64(g)} }

func nameKey(k kind, t id.Tenant, name string) Key {
	return Key{kind: k, tenant: t, name: fold.Text(name)}
}

func completion(t id.Tenant, v id.Version) Key {
	return Key{kind: completionKey, tenant: t, number: uint64(v)}
}

func confirmation(t id.Tenant, v id.Version) Key {
	return Key{kind: confirmationKey, tenant: t, number: uint64(v)}
}

// ofOneTenant reports whether only the records of the key's tenant can have it.
func (k Key) ofOneTenant() bool {
	return k.kind != addressKey && k.kind != tokenKey && k.kind != tokenNameKey
}

// hash takes a buffer to work in.
func (k Key) hash(buf *[]byte) uint32 {
	*buf = binary.LittleEndian.AppendUint32(append((*buf)[:0], byte(k.kind)), uint32(k.tenant))
	*buf = append(binary.LittleEndian.AppendUint64(*buf, k.number), k.name...)
	return crc32.Checksum(*buf, castagnoli)
}

var noVM model.VMFacts

// EachKey may give a key more than once.
func EachKey(r *model.Record, add func(Key)) {
	t := r.Tenant
	for _, v := range r.Confirms {
		add(confirmation(t, v))
	}
	if r.Machines != nil {
		add(Machines)
	}
	if r.Completes != 0 {
		add(completion(t, r.Completes))
	}
	if r.IsSequel() {
		add(Sequels(t))
	}
	if !r.IsEntry() {
		return
	}
	add(Tenant(t))
	if r.Actor != 0 {
		add(Token(r.Actor))
	}
	if r.ActorName != "" {
		add(TokenName(r.ActorName))
	}
	if r.Cut != nil {
		add(Quarantines(t))
	}
	for i := range r.Groups {
		g := &r.Groups[i]
		add(Group(t, g.ID))
		add(rulesOf(t, g.ID))
		changed(g.OldName(), g.Name, func(name string) { add(nameKey(groupNameKey, t, name)) })
	}
	for _, c := range r.Blocks {
		add(blocksOn(t, c.Key().Flows.CIDR.Shelf()))
	}
	for i := range r.Lists {
		add(entriesOf(t, r.Lists[i].ID))
	}
	if r.Ranges != nil {
		add(rangesOf(t))
	}
	for _, v := range r.Concerns {
		add(VM(t, v))
	}
	address := func(a policy.Addr) { add(Address(a)) }
	for i := range r.VMs {
		v := &r.VMs[i]
		was, now := cmp.Or(v.Before, &noVM), cmp.Or(v.After, &noVM)
		add(VM(t, v.ID))
		changed(was.Name, now.Name, func(name string) { add(nameKey(vmNameKey, t, name)) })
		if was.Ranged || now.Ranged {
			changed(was.Addr, now.Addr, func(a policy.Addr) { add(RangedAddress(t, a)) })
		} else {
			changed(was.Addr, now.Addr, address)
		}
		changed(was.Floating, now.Floating, address)
		for _, groups := range [...][]model.NamedGroup{v.Joined, v.Left} {
			for _, g := range groups {
				add(Group(t, g.ID))
			}
		}
	}
	for _, addrs := range [...][]policy.Addr{r.Taken, r.Released, r.Forsaken} {
		for _, a := range addrs {
			address(a)
		}
	}
}

// changed visits two values if they differ, leaving out the zero one.
func changed[T comparable](was, now T, visit func(T)) {
	var zero T
	for _, value := range [...]T{was, now} {
		if was != now && value != zero {
			visit(value)
		}
	}
}

// Matches reports whether a record has all the keys, and does not just share their hashes.
func Matches(r *model.Record, keys []Key) bool {
	var found uint
	EachKey(r, func(k Key) {
		for i := range keys {
			if keys[i] == k {
				found |= 1 << i
			}
		}
	})
	return found == 1<<len(keys)-1
}
