package cow

import "unsafe"

// Probe is a key that is soon to be read from a tree, or written to it.
type Probe struct {
	Tree Tree
	Key  []byte
}

// Prefetch brings the paths to some keys into the processor's cache, and leaves in each probe only the leaf where its key belongs.
// As GetEach does, it goes down a level at a time, so that the misses overlap. The result means nothing, but the caller must use it.
func Prefetch(probes []Probe) (sum int) {
	for deeper := true; deeper; {
		deeper = false
		for _, p := range probes {
			if p.Tree.height > 0 {
				sum, deeper = sum+touch(p.Tree.root, int(unsafe.Sizeof(branch{}))), true
			}
		}
		for _, p := range probes {
			if p.Tree.height > 0 {
				sum += int((*branch)(p.Tree.root).bounds.size)
			}
		}
		for _, p := range probes {
			if p.Tree.height > 0 {
				sum += (*branch)(p.Tree.root).bounds.touch()
			}
		}
		for i := range probes {
			if t := &probes[i].Tree; t.height > 0 {
				b := (*branch)(t.root)
				t.root, t.height = b.children[b.childFor(seek(probes[i].Key))], t.height-1
			}
		}
	}
	for _, p := range probes {
		if p.Tree.root != nil {
			sum += int((*page)(p.Tree.root).size)
		}
	}
	for _, p := range probes {
		if p.Tree.root != nil {
			sum += (*page)(p.Tree.root).touch()
		}
	}
	return sum
}

func (p *page) touch() int { return touch(unsafe.Pointer(p), min(int(p.size), pageSize)) }

func touch(at unsafe.Pointer, size int) (sum int) {
	const cacheLine = 64
	for i := 0; i < size; i += cacheLine {
		sum += int(*(*byte)(unsafe.Add(at, i)))
	}
	return sum
}
