package nftables

import (
	"encoding/binary"
	"iter"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// serviceTable is the mirror of the set of services. That has most of the
// elements that an edit changes, so it keeps lists and works the elements out from them.
type serviceTable struct {
	byName  map[string]*serviceList
	numbers map[uint32]bool
	last    uint32
	staged  []*serviceList // those that may have gained a first user or lost the last
}

// serviceList is a set of services in the kernel. Entries that allow the same share one.
type serviceList struct {
	number   uint32
	name     string
	services policy.Services
	users    int
	held     bool // the kernel has it
}

func newServiceTable() serviceTable {
	return serviceTable{byName: map[string]*serviceList{}, numbers: map[uint32]bool{}}
}

func (t *serviceTable) acquire(allowed policy.Services) *serviceList {
	name := make([]byte, 0, 64)
	for _, r := range allowed {
		name = binary.LittleEndian.AppendUint64(name, uint64(r.Lo)<<32|uint64(r.Hi))
	}
	l := t.byName[string(name)]
	if l == nil {
		for t.last++; t.numbers[t.last]; t.last++ {
		}
		l = &serviceList{number: t.last, name: string(name), services: allowed}
		t.byName[l.name], t.numbers[l.number], t.staged = l, true, append(t.staged, l)
	}
	l.users++
	return l
}

func (t *serviceTable) release(l *serviceList) {
	if l.users--; l.users == 0 {
		t.staged = append(t.staged, l)
	}
}

func (t *serviceTable) releaseAll() {
	for _, l := range t.byName {
		l.users, t.staged = 0, append(t.staged, l)
	}
}

func (t *serviceTable) flush(into *difference) {
	for _, l := range t.staged {
		used := l.users > 0
		if used != l.held {
			for k := range l.keys() {
				into.note(k, change{present: l.held}, change{present: used})
			}
		}
		if l.held = used; !used {
			delete(t.byName, l.name)
			delete(t.numbers, l.number)
		}
	}
	t.staged = nil
}

// sample returns a key of the set, unless it is empty.
func (t *serviceTable) sample() []key {
	for _, l := range t.byName {
		for k := range l.keys() {
			return []key{k}
		}
	}
	return nil
}

// keys cuts the list's ranges into the largest blocks that the rules look for.
func (l *serviceList) keys() iter.Seq[key] {
	block := func(fixed uint32, s policy.Service) key {
		return services.key().number(l.number).number(fixed).field(byte(s.Proto())).field(portBytes(s.Port())...)
	}
	return func(yield func(key) bool) {
		for _, r := range l.services {
			if r == policy.EveryService {
				yield(block(everyService, 0))
				return
			}
			for s := r.Lo; s <= r.Hi; {
				free := uint32(16)
				for s&(1<<free-1) != 0 || s+1<<free-1 > r.Hi {
					free -= portStep
				}
				if !yield(block(16-free, s)) {
					return
				}
				s += 1 << free
			}
		}
	}
}
