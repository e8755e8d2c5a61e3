// Package cow has copy-on-write containers, for one writer and any number of readers who take no lock.
//
// The writer passes its Generation to every write. It changes in place what that generation has made, and copies
// anything older first. So to publish a struct of containers, the writer copies the struct and takes a new Generation.
// The copy then never changes, whatever the containers' size, and the collector frees what no copy needs.
//
// The zero value of each container is empty and ready for use.
package cow

import "sync/atomic"

// Generation is the right to write in place. The zero value belongs to readers, and a write with it panics.
type Generation uint64

var generations atomic.Uint64

// Next returns a generation that owns nothing yet.
func Next() Generation { return Generation(generations.Add(1)) }

func (g Generation) mustWrite() {
	if g == 0 {
		panic("cow: a reader has written to a published copy")
	}
}
