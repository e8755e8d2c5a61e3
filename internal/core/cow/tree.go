package cow

import (
	"bytes"
	"iter"
	"runtime"
	"unsafe"
)

// Tree is a B+tree of bytes, in the order of its keys. Its leaves hold no pointers, and one of under a kilobyte is a single object.
// journal/decisions/pages.md has the measurements.
//
// The keys and values that it returns are its own memory. They are valid until its generation's next write, and must not be given to one.
// So to keep a version of a tree, copy the Tree and go on with a new Generation.
type Tree struct {
	// root is nil, a *page at height 0, or else a *branch.
	root   unsafe.Pointer
	height int
}

const (
	// MaxKey is the length of the longest key.
	MaxKey = 512
	// A value that is longer than LargeValue has a leaf to itself, and its bytes never change.
	LargeValue = pageSize

	branchSize = 30 // which makes one 256 bytes
)

// branch has a child for each of its bounds. Its copies share those until a child is split or merged.
type branch struct {
	owner Generation
	// bounds has, for each child but the first, a key that is above all keys before it and not above any of its own. The first is empty.
	bounds   *page
	children [branchSize]unsafe.Pointer
}

func (b *branch) childFor(s sought) int {
	i, found := b.bounds.search(s)
	if found {
		return i
	}
	return i - 1
}

// Empty reports whether the tree has no key.
func (t Tree) Empty() bool { return t.root == nil }

// Get returns a key's value, which is nil only if the key is missing.
func (t Tree) Get(key []byte) []byte {
	if t.root == nil {
		return nil
	}
	at, s := t.root, seek(key)
	for range t.height {
		b := (*branch)(at)
		at = b.children[b.childFor(s)]
	}
	if i, found := (*page)(at).search(s); found {
		return (*page)(at).value(i)
	}
	return nil
}

// All yields the entries. The loop must not write to the tree.
func (t Tree) All() iter.Seq2[[]byte, []byte] { return t.Scan(nil, nil) }

// Scan is All for the keys that have a prefix, from the first that is not below another key.
func (t Tree) Scan(prefix, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) { t.ScanWhile(prefix, from, yield) }
}

// ScanWhile is Scan with no allocation. It reports whether visit has always returned true.
func (t Tree) ScanWhile(prefix, from []byte, visit func(key, value []byte) bool) bool {
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	stopped := false
	if t.root != nil {
		t.scan(prefix, from, visit, &stopped)
	}
	return !stopped
}

// scan reports whether there may be more to yield.
func (t Tree) scan(prefix, from []byte, yield func(key, value []byte) bool, stopped *bool) bool {
	if t.height > 0 {
		b := (*branch)(t.root)
		for _, child := range b.children[b.childFor(seek(from)):b.bounds.count] {
			if !(Tree{child, t.height - 1}).scan(prefix, from, yield, stopped) {
				return false
			}
			from = nil
		}
		return true
	}
	p, i := (*page)(t.root), 0
	if len(from) > 0 {
		i, _ = p.search(seek(from))
	} else {
		runtime.KeepAlive(p.touch()) // so that the misses of its lines overlap
	}
	for ; i < int(p.count); i++ {
		key := p.key(i)
		if !bytes.HasPrefix(key, prefix) {
			return false
		}
		if *stopped = !yield(key, p.value(i)); *stopped {
			return false
		}
	}
	return true
}
