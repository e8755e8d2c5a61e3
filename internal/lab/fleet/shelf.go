package fleet

import "sync"

// A Shelf gathers entries in blocks, so that it never stalls a run to copy what
// it has. Entries should hold no pointers, so that the collector need not read
// them. It is safe for concurrent use.
type Shelf[T any] struct {
	mu     sync.Mutex
	blocks [][]T
}

const blockLength = 4096

// Put adds an entry.
func (s *Shelf[T]) Put(entry T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.blocks); n == 0 || len(s.blocks[n-1]) == blockLength {
		s.blocks = append(s.blocks, make([]T, 0, blockLength))
	}
	last := &s.blocks[len(s.blocks)-1]
	*last = append(*last, entry)
}

// Take removes the oldest entries, and returns none only if there are none.
func (s *Shelf[T]) Take() (block []T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.blocks) > 0 {
		block, s.blocks[0] = s.blocks[0], nil
		s.blocks = s.blocks[1:]
	}
	return block
}

// TakeAll removes all entries, and returns them in order.
func (s *Shelf[T]) TakeAll() (all []T) {
	for block := s.Take(); block != nil; block = s.Take() {
		all = append(all, block...)
	}
	return all
}
