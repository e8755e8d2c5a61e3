package diskfile

import (
	"bufio"
	"encoding/binary"
	"io"
	"math/bits"
	"os"
)

// The geometry of a flattened file, which is QEMU's default.
const (
	flatClusterBits   = 16
	flatCluster       = 1 << flatClusterBits
	flatEntries       = flatCluster / 8 // in a cluster of a table
	flatRefcountOrder = 4
	flatRefcounts     = flatCluster / 2 // in a refcount block
)

// Flat is a disk and its image as one standalone qcow2 file. The file is never stored, so a host with no room can still export.
//
// Its clusters are the header, the L1 table, the refcount table, the refcount blocks, the L2 tables and then the data,
// all of which follow from knowing which of the disk's clusters hold data.
type Flat struct {
	*Plan
	read func(cluster []byte, at int64) error

	// These count the file's clusters of each kind.
	l1, refcountTable, refcountBlocks, l2, data uint64
}

// Plan says which parts of a disk hold data.
type Plan struct {
	size uint64
	// stored has a bit for each of the disk's clusters, and is padded to whole L2 tables.
	stored []uint64
}

// NewPlan is for a disk of a size. One that has yet to be grown to sizeMiB ends in zeros.
func NewPlan(size int64, sizeMiB int) *Plan {
	p := &Plan{size: uint64(size)}
	if divideUp(p.size, 1<<20) < uint64(sizeMiB) {
		p.size = uint64(sizeMiB) << 20
	}
	p.stored = make([]uint64, p.tables()*flatEntries/64)
	return p
}

// Store adds a part.
func (p *Plan) Store(at, length int64) {
	for c := at / flatCluster; c*flatCluster < at+length; c++ {
		p.stored[c/64] |= 1 << (c % 64)
	}
}

// Flat returns the file. As that is written, read is asked for each cluster of those parts, in order.
func (p *Plan) Flat(read func(cluster []byte, at int64) error) *Flat {
	f := &Flat{Plan: p, read: read}
	f.layOut()
	return f
}

// Flatten is Open and then Disk.Flatten.
func Flatten(disk, image *os.File, sizeMiB int) (*Flat, error) {
	d, err := Open(disk, image)
	if err != nil {
		return nil, err
	}
	return d.Flatten(sizeMiB)
}

// Flatten reads the disk's tables. sizeMiB is as for NewPlan.
func (d *Disk) Flatten(sizeMiB int) (*Flat, error) {
	plan := NewPlan(d.Size(), sizeMiB)
	if err := d.eachStored(0, d.Size(), plan.Store); err != nil {
		return nil, err
	}
	return plan.Flat(func(cluster []byte, at int64) error { return d.top.read(cluster, uint64(at)) }), nil
}

// tables is the number of entries in the L1 table.
func (p *Plan) tables() uint64 { return divideUp(p.size, flatEntries*flatCluster) }

// storedIn counts the clusters with data that one L2 table describes.
func (f *Flat) storedIn(table uint64) (n uint64) {
	for _, word := range f.stored[table*flatEntries/64:][:flatEntries/64] {
		n += uint64(bits.OnesCount64(word))
	}
	return n
}

func (f *Flat) isStored(cluster uint64) bool { return f.stored[cluster/64]>>(cluster%64)&1 != 0 }

func (f *Flat) layOut() {
	f.l1 = max(1, divideUp(f.tables(), flatEntries))
	for table := range f.tables() {
		n := f.storedIn(table)
		f.l2, f.data = f.l2+min(n, 1), f.data+n
	}
	// The refcounts must also count their own clusters.
	for f.refcountBlocks*flatRefcounts < f.clusters() {
		f.refcountBlocks++
		f.refcountTable = divideUp(f.refcountBlocks, flatEntries)
	}
}

func (f *Flat) clusters() uint64 {
	return 1 + f.l1 + f.refcountTable + f.refcountBlocks + f.l2 + f.data
}

// Length is how many bytes WriteTo writes.
func (f *Flat) Length() int64 { return int64(f.clusters() * flatCluster) }

// WriteTo writes the file.
func (f *Flat) WriteTo(to io.Writer) (int64, error) {
	w := newClusterWriter(to)
	f.writeTables(w)
	cluster := make([]byte, flatCluster)
	for c := uint64(0); c < f.tables()*flatEntries && w.err == nil; c++ {
		if !f.isStored(c) {
			continue
		}
		if err := f.read(cluster, int64(c*flatCluster)); err != nil {
			return w.written, err
		}
		w.write(cluster)
	}
	return w.written, w.out.Flush()
}

func (f *Flat) writeTables(w *clusterWriter) {
	header := qcow2Header{
		Magic: [4]byte([]byte(qcow2Magic)), Version: 3, ClusterBits: flatClusterBits, Size: f.size,
		L1Entries: uint32(f.tables()), L1Offset: flatCluster,
		RefcountTableOffset: (1 + f.l1) * flatCluster, RefcountTableClusters: uint32(f.refcountTable),
		RefcountOrder: flatRefcountOrder, HeaderLength: uint32(binary.Size(qcow2Header{})),
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, header) // it fails only for a type of no fixed size
	w.write(encoded)
	w.padTo(1)

	firstBlock := 1 + f.l1 + f.refcountTable
	next := firstBlock + f.refcountBlocks
	point := func(stored bool) {
		if !stored {
			w.entry(0)
			return
		}
		w.entry(entryUnshared | next*flatCluster)
		next++
	}
	for table := range f.tables() {
		point(f.storedIn(table) > 0)
	}
	w.padTo(1 + f.l1)

	for block := range f.refcountBlocks {
		w.entry((firstBlock + block) * flatCluster)
	}
	w.padTo(firstBlock)
	usedOnce := []byte{0, 1}
	for range f.clusters() {
		w.write(usedOnce)
	}
	w.padTo(firstBlock + f.refcountBlocks)

	for table := range f.tables() {
		if f.storedIn(table) == 0 {
			continue
		}
		for i := range uint64(flatEntries) {
			point(f.isStored(table*flatEntries + i))
		}
	}
}

// clusterWriter leaves the first error for Flush to return.
type clusterWriter struct {
	out     *bufio.Writer
	written int64
	err     error
}

func newClusterWriter(to io.Writer) *clusterWriter {
	return &clusterWriter{out: bufio.NewWriterSize(to, 256<<10)}
}

func (w *clusterWriter) write(p []byte) {
	n, err := w.out.Write(p)
	w.written, w.err = w.written+int64(n), err
}

func (w *clusterWriter) entry(e uint64) {
	w.write(binary.BigEndian.AppendUint64(w.out.AvailableBuffer(), e))
}

// padTo writes zeros up to the start of a cluster.
func (w *clusterWriter) padTo(cluster uint64) {
	if w.err == nil {
		w.write(make([]byte, int64(cluster*flatCluster)-w.written))
	}
}
