package kernel

import (
	"errors"
	"sync"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/outermap"
)

var answersSpec = &ebpf.MapSpec{
	Name: "answers", Type: ebpf.Hash, Flags: unix.BPF_F_NO_PREALLOC, MaxEntries: flow.MostAnswers,
	KeySize: uint32(unsafe.Sizeof(flow.AnswerKey{})), ValueSize: uint32(unsafe.Sizeof(layout.Answer{})),
}

// books has a book for each room. Any goroutine may use it.
type books struct {
	outerMap *outermap.Map
	ports    *ebpf.Map
	byVM     sync.Map
}

// A book is what the resolver has told one VM, and what it has refused to ask for it. The kernel has the answers too, and keeps them for the next agent.
type book struct {
	*books
	layout.Identity

	mu sync.Mutex
	// slot is zero until the VM has an answer, and table nil until this agent has needed it.
	slot     uint32
	table    *ebpf.Map
	answers  flow.Answers
	refusals flow.RefusalLog
	closed   bool
}

func (b *book) key() uint64 { return layout.AnswersKey | uint64(b.VM) }

// open takes over the answers of some rooms, and retires the rest of the filled slots.
func (bs *books) open(rooms map[id.VM]room, filled []uint32) {
	left := map[uint32]bool{}
	for _, slot := range filled {
		left[slot] = true
	}
	for _, r := range rooms {
		b := bs.add(r.Identity)
		if bs.ports.Lookup(b.key(), &b.slot) != nil || !left[b.slot] {
			b.slot = 0
			_ = bs.ports.Delete(b.key()) // fails only if it is not there
		}
		delete(left, b.slot)
	}
	for slot := range left {
		bs.outerMap.Retire(slot)
	}
}

func (bs *books) add(port layout.Identity) *book {
	b := &book{books: bs, Identity: port}
	bs.byVM.Store(port.VM, b)
	return b
}

// with does nothing for a VM that has no room, and says so.
func (bs *books) with(vm id.VM, use func(*book) error) error {
	found, _ := bs.byVM.Load(vm)
	b, _ := found.(*book)
	if b == nil {
		return errNoRoom
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		return errNoRoom
	}
	return use(b)
}

// release forgets a VM's answers.
func (bs *books) release(vm id.VM) {
	_ = bs.with(vm, func(b *book) error { // It may have been released already.
		b.clear()
		b.closed = true
		bs.byVM.Delete(vm)
		return nil
	})
}

// close leaves the answers to the kernel.
func (bs *books) close() {
	for _, b := range bs.byVM.Range {
		b.(*book).table.Close()
	}
}

func (b *book) clear() {
	if b.slot != 0 {
		_ = b.ports.Delete(b.key()) // fails only if it is not there
		b.outerMap.Retire(b.slot)
		b.table.Close()
	}
	b.slot, b.table, b.answers = 0, nil, flow.Answers{}
}

// load reads what an earlier agent left.
func (b *book) load() error {
	if b.slot == 0 || b.table != nil {
		return nil
	}
	table, err := b.outerMap.Get(b.slot)
	if err != nil {
		return err
	}
	var all []flow.Answer
	var k flow.AnswerKey
	var v layout.Answer
	entries := table.Iterate()
	for entries.Next(unsafe.Pointer(&k), unsafe.Pointer(&v)) {
		all = append(all, flow.Answer{AnswerKey: k, Until: v.Until, Name: string(v.Name[:v.Len])})
	}
	if err := entries.Err(); err != nil {
		return errors.Join(err, table.Close())
	}
	b.table = table
	b.answers.Edit(all, nil)
	return nil
}

func (b *book) makeTable() error {
	table, err := b.outerMap.NewArray(flow.MostAnswers)
	if err != nil {
		return err
	}
	if b.slot, err = b.outerMap.Put(table); err != nil {
		return errors.Join(err, table.Close())
	}
	b.table = table
	if err = b.ports.Put(b.key(), b.slot); err != nil {
		b.clear()
	}
	return err
}

// edit notes each edit only once the kernel has it.
func (b *book) edit(put []flow.Answer, gone []flow.AnswerKey) error {
	if b.slot == 0 && len(put) > 0 {
		if err := b.makeTable(); err != nil {
			return err
		}
	}
	for i := range gone {
		if err := b.table.Delete(unsafe.Pointer(&gone[i])); err != nil {
			return err
		}
		b.answers.Edit(nil, gone[i:i+1])
	}
	for i := range put {
		v := layout.Answer{Until: put[i].Until}
		v.Len = uint8(copy(v.Name[:], put[i].Name))
		if err := b.table.Put(unsafe.Pointer(&put[i].AnswerKey), unsafe.Pointer(&v)); err != nil {
			return err
		}
		b.answers.Edit(put[i:i+1], nil)
	}
	return nil
}

// uses are those of one book.
type uses struct {
	in *instance
	layout.Identity
	// blind says that the policy could not be read.
	blind bool
}

var errNoPolicy = errors.New("the filter does not hold the VM's tenant")

func (u *uses) Domains() map[domain.Digest]bool {
	digests, held := u.in.tables.DomainsOf(u.Tenant, u.Addr)
	u.blind = u.blind || !held
	return digests
}

func (u *uses) Opened() (map[policy.Addr]policy.Moment, error) {
	r, err := u.in.openRoom(u.VM)
	if err != nil {
		return nil, err
	}
	defer r.array.Close()
	opened := map[policy.Addr]policy.Moment{}
	return opened, r.eachRecord(func(c flow.Carried, _ int) { flow.NoteOpened(opened, &c, r.now-time.Second) }) // A record's age is rounded.
}

// withAnswers is for a book whose answers have been read.
func (in *instance) withAnswers(vm id.VM, use func(*book) error) error {
	return in.rooms.books.with(vm, func(b *book) error {
		if err := b.load(); err != nil {
			return err
		}
		return use(b)
	})
}

// Learn implements filter.Names.
func (f *Filter) Learn(vm id.VM, r flow.Resolution) error {
	return f.withInstance(func(in *instance) error {
		return in.withAnswers(vm, func(b *book) error {
			u := &uses{in: in, Identity: b.Identity}
			put, gone, err := b.answers.Plan(r, u, in.now())
			if u.blind {
				return errNoPolicy
			}
			return errors.Join(err, b.edit(put, gone))
		})
	})
}

// Answers implements filter.Flows.
func (f *Filter) Answers(vm id.VM) (all []flow.Answer, inRules map[domain.Digest]bool, err error) {
	err = f.withInstance(func(in *instance) error {
		return in.withAnswers(vm, func(b *book) error {
			all = b.answers.All()
			inRules, _ = in.tables.DomainsOf(b.Tenant, b.Addr)
			return nil
		})
	})
	if errors.Is(err, errNoRoom) {
		err = nil
	}
	return all, inRules, err
}

// importAnswers replaces a VM's.
func (in *instance) importAnswers(vm id.VM, answers []flow.Answer) error {
	return in.rooms.books.with(vm, func(b *book) error {
		b.clear()
		return b.edit(answers, nil)
	})
}

// refusedQueries reads a VM's flow.QueryLane, which only the agent has.
func (f *Filter) refusedQueries(vm id.VM) (out flow.Refused) {
	f.view(func(in *instance) {
		_ = in.rooms.books.with(vm, func(b *book) error { // A VM with no room has none.
			out = b.refusals.Read(flow.QueryLane, in.now())
			return nil
		})
	})
	return out
}
