package masquerade

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// A reboot loses the mappings, while their peers may go on sending. So a file says who may have used each block of private ports,
// and is written before a block is dealt. A new table lets every port rest for all others, and each tenant starts on its own blocks.

// BlockUsers has, for each block of private ports, the tenant whose peers may be sending to it: none, one, or anyone.
type BlockUsers [nat.PrivateCount / layout.BlockSize]id.Tenant

const anyone id.Tenant = math.MaxUint32

func (u *BlockUsers) of(port uint16) *id.Tenant { return &u[port%nat.PrivateCount/layout.BlockSize] }

func addUser(user *id.Tenant, tenant id.Tenant) {
	switch {
	case *user == 0:
		*user = tenant
	case *user != tenant && tenant != 0:
		*user = anyone
	}
}

func (u *BlockUsers) add(more *BlockUsers) {
	for i, tenant := range more {
		addUser(&u[i], tenant)
	}
}

func usedByAnyone() (u BlockUsers) {
	for i := range u {
		u[i] = anyone
	}
	return u
}

// usersFile is the file's layout, in little-endian numbers.
type usersFile struct {
	Format uint32
	Users  BlockUsers
}

const usersFormat = 1

// readUsers returns nil if no VM has run on this host. A file that cannot be read says that anyone may have used any port.
func readUsers(path string) *BlockUsers {
	var f usersFile
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, damage := binary.Decode(data, binary.LittleEndian, &f); err != nil || damage != nil || f.Format != usersFormat {
		f.Users = usedByAnyone()
	}
	return &f.Users
}

// write overwrites the file in place, which takes no room on a full disk. A torn write leaves each number old or new, and either is true until write has returned.
func (u *BlockUsers) write(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = binary.Write(f, binary.LittleEndian, usersFile{usersFormat, *u})
	return errors.Join(err, f.Sync(), f.Close(), fsync.Dir(filepath.Dir(path)))
}

// recall puts a new table's ports to rest for the flows of the one that was lost.
func (t *Table) recall(users *BlockUsers) error {
	rests, now := new(layout.PortRests), t.ticks()
	for i := range rests {
		rests[i] = layout.PortRest{Tenant: *users.of(uint16(i)), Seen: now}
	}
	t.Shared.SharedOpenAt = t.now() + uint64(nat.Rest)
	return t.Private.Put(uint32(0), unsafe.Pointer(rests))
}

// FindUsers reads who holds private ports, or has them at rest. It may run beside the table's other methods.
func (t *Table) FindUsers(ctx context.Context) (users BlockUsers, _ error) {
	// A port goes to rest before its mapping is deleted, so the mappings are read first.
	for _, trie := range []*ebpf.Map{t.Mappings, t.Resting} {
		var k layout.MappingKey
		var m layout.Mapping
		each := trie.Iterate()
		for ctx.Err() == nil && each.Next(unsafe.Pointer(&k), unsafe.Pointer(&m)) {
			if port := binary.BigEndian.Uint16(k.Port[:]); nat.Private.Has(port) && (m.Answered != 0 || !hasRested(m.Seen, t.ticks())) {
				addUser(users.of(port), cmp.Or(m.Tenant, anyone))
			}
		}
		if err := errors.Join(ctx.Err(), each.Err()); err != nil {
			return users, err
		}
	}
	restsFor, err := t.restingUsers()
	users.add(&restsFor)
	return users, err
}

// restingUsers reads who has private ports at rest.
func (t *Table) restingUsers() (users BlockUsers, _ error) {
	rests, now := new(layout.PortRests), t.ticks()
	err := t.Private.Lookup(uint32(0), unsafe.Pointer(rests))
	for i, r := range rests {
		if !hasRested(r.Seen, now) {
			addUser(users.of(uint16(i)), r.Tenant)
		}
	}
	return users, err
}
