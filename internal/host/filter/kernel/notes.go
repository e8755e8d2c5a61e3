package kernel

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
)

// noteReader is how far the agent has read the rooms' rings of notes. The filter's wiring guards it.
type noteReader struct {
	now   func() time.Duration
	taken map[uint32]uint64 // by slot
	// left has the last notes of rooms that are gone, and lost says why any are missing there.
	left []nat.Notes
	lost error
}

var errNotesLost = errors.New("the filter's maps were replaced")

// NATAddr is the address that the host's VMs are masqueraded as.
func (f *Filter) NATAddr() policy.Addr { return f.cfg.NAT.Addr }

// TakeNotes implements filter.Flows. It holds the wiring for one room at a time, and never while take runs.
func (f *Filter) TakeNotes(take func(nat.Notes)) error {
	var vms []id.VM
	err := f.wire(func() error {
		vms = slices.Collect(maps.Keys(f.instance.rooms.byVM))
		return nil
	})
	// The last round finds no room, and so takes only what others have left.
	for _, vm := range append(vms, 0) {
		var all []nat.Notes
		var now time.Duration
		err = errors.Join(err, f.wire(func() (lost error) {
			rs := &f.instance.rooms
			if r, ok := rs.byVM[vm]; ok {
				rs.keepNotes(r)
			}
			all, lost, now = rs.notes.left, rs.notes.lost, rs.notes.now()
			rs.notes.left, rs.notes.lost = nil, nil
			return lost
		}))
		read := time.Now()
		for _, notes := range all {
			notes.Now = now + time.Since(read)
			take(notes)
		}
	}
	return err
}

// keepNotes moves a room's new notes to those that are left for TakeNotes.
func (rs *rooms) keepNotes(r room) {
	array, err := rs.outerMap.Get(r.slot)
	if err == nil {
		defer array.Close()
		err = rs.notes.read(r, array)
	}
	if err != nil {
		rs.notes.lost = err
	}
}

func (nr *noteReader) read(r room, array *ebpf.Map) error {
	taken := nr.taken[r.slot]
	header, err := readPage[layout.RoomHeader](array, 0)
	if err != nil || header.Notes == taken {
		return err
	}
	oldest := func() uint64 { return max(taken+nat.MaxNotes, header.Notes) - nat.MaxNotes }
	first, end := oldest(), header.Notes
	ring := make([]layout.PortNote, 0, end-first+layout.NotesPerPage)
	for n := first; n < end; n = first + uint64(len(ring)) {
		notes, err := readPage[[layout.NotesPerPage]layout.PortNote](array, layout.FirstNotePage+int(n%nat.MaxNotes/layout.NotesPerPage))
		if err != nil {
			return err
		}
		ring = append(ring, notes[n%layout.NotesPerPage:]...)
	}
	// A second look tells which of them the program may have written over meanwhile.
	if header, err = readPage[layout.RoomHeader](array, 0); err != nil {
		return err
	}
	n, now := oldest(), nr.now()
	out := nat.Notes{Owner: r.owner(), Lost: n > taken}
	// A note that is still being written waits for the next reading.
	for ; n < end && ring[n-first].Number == n+1; n++ {
		k := &ring[n-first]
		use := nat.Use{Public: policy.Endpoint{Addr: k.Addr, Port: k.Port}, Peer: policy.Endpoint{Addr: k.Peer, Port: k.Service}, Caller: k.Caller, Proto: uint8(k.Proto)}
		out.List = append(out.List, nat.Note{Use: use, Since: program.TimeOf(k.Since, now), At: program.TimeOf(k.At, now)})
	}
	nr.taken[r.slot], nr.left = n, append(nr.left, out)
	return nil
}
