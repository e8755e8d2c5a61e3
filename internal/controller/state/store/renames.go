package store

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A list of VMs or groups keeps the order of the names that they had when it began, or one that
// is renamed between two pages could be on both or neither. So its cursor is a name and a version.

const (
	keptRenames = 2 * model.MaxEdits // of a tenant's VMs, and of its groups
	cursorMark  = "\x00"             // sorts before all that a name can go on with
)

// renames are the latest of one kind in one tenant. They are no part of a snapshot.
type renames[ID comparable] struct {
	list      []renamed[ID]
	forgotten id.Version // the newest that has left the list
}

type renamed[ID comparable] struct {
	version id.Version
	object  ID
	was     string
}

func (r *renames[ID]) note(v id.Version, object ID, was string) {
	r.list = append(r.list, renamed[ID]{v, object, fold.Text(was)})
	if len(r.list) > keptRenames {
		r.forgotten, r.list = r.list[0].version, r.list[1:]
	}
}

func (s *View) splitCursor(cursor string) (after string, began id.Version) {
	after, text, _ := strings.Cut(cursor, cursorMark)
	v, _ := strconv.ParseUint(text, 10, 64)
	return after, cmp.Or(id.Version(v), s.ledger.Version())
}

// Continues reports whether the renames since a list of a tenant's VMs or groups began are all known.
func (s *View) Continues(owner id.Tenant, cursor string) bool {
	t := s.tenants.Get(owner)
	_, began := s.splitCursor(cursor)
	return t == nil || began >= max(s.loaded, t.vmRenames.forgotten, t.groupRenames.forgotten)
}

// pageByName is page for objects that can be renamed. item must refuse one that no longer exists.
func pageByName[ID comparable, T any](s *View, names ordered[string, ID], r *renames[ID], cursor string, limit int, item func(string, ID) (T, bool)) model.Page[T] {
	after, began := s.splitCursor(cursor)
	first, _ := slices.BinarySearchFunc(r.list, began+1, func(n renamed[ID], v id.Version) int { return cmp.Compare(n.version, v) })
	if since := r.list[first:]; len(since) > 0 {
		former, gen := new(cow.Sorted[string, ID]), cow.Next()
		moved := map[ID]bool{}
		for _, n := range since {
			// Whatever had the name later than the first to give it up is newer than the list.
			if _, taken := former.Lookup(n.was); !taken && !moved[n.object] {
				former.Set(gen, n.was, n.object)
			}
			moved[n.object] = true
		}
		wanted := 0
		for name, object := range names.From(after) {
			if _, taken := former.Lookup(name); !taken && !moved[object] {
				former.Set(gen, name, object)
				_, ok := item(name, object)
				wanted += model.CountTrue(ok && name != after)
			}
			if wanted > max(limit, 1) {
				break
			}
		}
		names = former
	}
	return page(names, after, limit, func(name string) string { return name + cursorMark + strconv.FormatUint(uint64(began), 10) }, item)
}

// NoteVMRenamed takes a tenant from EditTenant.
func (t *TenantEntry) NoteVMRenamed(at id.Version, v id.VM, was string) { t.vmRenames.note(at, v, was) }

// NoteGroupRenamed takes a tenant from EditTenant.
func (t *TenantEntry) NoteGroupRenamed(at id.Version, g id.Group, was string) {
	t.groupRenames.note(at, g, was)
}
