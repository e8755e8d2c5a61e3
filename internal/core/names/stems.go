package names

import (
	"hash/crc32"
	"slices"
	"strings"
)

// Stem stands for all the names that share their last two labels with one that MayBeOperators. It is zero for any other.
func (n Name) Stem() Name {
	if !n.MayBeOperators() {
		return Name{}
	}
	above := n.Text[:strings.LastIndexByte(n.Text, '.')]
	return Name{Text: n.Text[strings.LastIndexByte(above, '.')+1:], Whole: true}
}

// Taken has the names of one stem that a tenant's VMs have, or lie beneath. All others are the operator's, and need no question.
type Taken struct {
	// Digests are in order. A name that only shares one is asked about.
	Digests []uint32 `cbor:"1,keyasint,omitempty"`
}

// mostTaken keeps a stem's entry within about 1 KB.
const mostTaken = 256

func (t *Taken) find(n Name) (digest uint32, at int, found bool) {
	digest = crc32.ChecksumIEEE([]byte(n.Text))
	at, found = slices.BinarySearch(t.Digests, digest)
	return digest, at, found
}

// Add takes a VM's name, and reports whether there was room for it.
func (t *Taken) Add(name Name) bool {
	for n := range name.andAbove() {
		if digest, at, found := t.find(n); !found && n.MayBeOperators() {
			t.Digests = slices.Insert(t.Digests, at, digest)
		}
	}
	return len(t.Digests) <= mostTaken
}

// Spares reports whether the name is surely not among them.
func (t *Taken) Spares(n Name) bool {
	if t == nil {
		return false
	}
	_, _, found := t.find(n)
	return !found
}
