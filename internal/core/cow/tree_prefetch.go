package cow

import (
	"slices"
	"unsafe"
)

// Probe is a key that is soon to be read from a tree, or written to it.
type Probe struct {
	Tree Tree
	Key  []byte
}

// descents is about as many as can overlap.
const descents = 32

// Prefetch brings the paths to some keys into the processor's cache. The result means nothing, but the caller must use it.
func Prefetch(probes []Probe) (sum int) {
	for some := range slices.Chunk(probes, descents) {
		_, read := descend(some)
		sum += read
	}
	return sum
}

// GetAll is Prefetch, and gives use what Get returns for each probe.
func GetAll(probes []Probe, use func(i int, value []byte)) (sum int) {
	for first := 0; first < len(probes); first += descents {
		some := probes[first:min(first+descents, len(probes))]
		leaves, read := descend(some)
		sum += read
		for i := range some {
			use(first+i, leaves[i].Get(some[i].Key))
		}
	}
	return sum
}

// descend finds the leaf where each key belongs. As GetEach does, it goes down a level at a time, so that the misses overlap.
// It keeps its places on the stack, where a write of a pointer costs nothing more during a collection.
func descend(probes []Probe) (leaves [descents]Tree, sum int) {
	trees := leaves[:len(probes)]
	for i := range probes {
		leaves[i] = probes[i].Tree
	}
	for deeper := true; deeper; {
		deeper = false
		for _, t := range trees {
			if t.height > 0 {
				sum, deeper = sum+touch(t.root, int(unsafe.Sizeof(branch{}))), true
			}
		}
		for _, t := range trees {
			if t.height > 0 {
				sum += int((*branch)(t.root).bounds.size)
			}
		}
		for _, t := range trees {
			if t.height > 0 {
				sum += (*branch)(t.root).bounds.touch()
			}
		}
		for i, t := range trees {
			if t.height > 0 {
				b := (*branch)(t.root)
				leaves[i] = Tree{b.children[b.childFor(seek(probes[i].Key))], t.height - 1}
			}
		}
	}
	for _, t := range trees {
		if t.root != nil {
			sum += int((*page)(t.root).size)
		}
	}
	for _, t := range trees {
		if t.root != nil {
			sum += (*page)(t.root).touch()
		}
	}
	return leaves, sum
}

func (p *page) touch() int { return touch(unsafe.Pointer(p), min(int(p.size), pageSize)) }

func touch(at unsafe.Pointer, size int) (sum int) {
	const cacheLine = 64
	for i := 0; i < size; i += cacheLine {
		sum += int(*(*byte)(unsafe.Add(at, i)))
	}
	return sum
}
