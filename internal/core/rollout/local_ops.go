package rollout

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Local is the ops of one change that only some hosts are sent. They follow those that all are. Nothing overwrites it.
//
// A replica keeps one for most changes of the last minute, so it is packed. It is empty, or else:
//
//	the number of parts, and the number of stretches of ops. A part gives one stretch to one host.
//	a sieve, if there are more than fewParts
//	the host of each part, in order
//	the stretch of each part, unless there is only one
//	where each stretch ends
//	the ops
//
// The sieve has a bit for each of the hosts, which many others share. An update looks through every change that
// its host lacks, and in a wide tenant hardly any is for that host. This spares most of those searches.
type Local []byte

const (
	fewParts, sieveBits = 16, 1024
	wordSize            = 4
	localHeadSize       = 2 * wordSize
)

// words is a list of numbers, as bytes.
type words []byte

func (w words) len() int          { return len(w) / wordSize }
func (w words) at(i int) int32    { return int32(binary.LittleEndian.Uint32(w[i*wordSize:])) }
func (w words) and(n int32) words { return binary.LittleEndian.AppendUint32(w, uint32(n)) }

func (w words) cut(n int) (first, rest words) { return w[:n*wordSize], w[n*wordSize:] }

// localParts is a Local, taken apart.
type localParts struct{ hosts, stretches, ends, ops words }

func (l Local) open() (p localParts) {
	if len(l) == 0 {
		return p
	}
	parts, stretches, rest := int(words(l).at(0)), int(words(l).at(1)), words(l[localHeadSize:])
	if parts > fewParts {
		rest = rest[sieveBits/8:]
	}
	if p.hosts, rest = rest.cut(parts); stretches > 1 {
		p.stretches, rest = rest.cut(parts)
	}
	p.ends, p.ops = rest.cut(stretches)
	return p
}

func (p *localParts) opsOf(part int) []byte {
	if len(p.stretches) == 0 {
		return p.ops
	}
	stretch, from := int(p.stretches.at(part)), int32(0)
	if stretch > 0 {
		from = p.ends.at(stretch - 1)
	}
	return p.ops[from:p.ends.at(stretch)]
}

func sieveBit(host slot) (at int, bit byte) {
	return localHeadSize + int(uint32(host)%sieveBits/8), 1 << (uint32(host) % 8)
}

func (l Local) mayHave(host slot) bool {
	at, bit := sieveBit(host)
	return len(l) > 0 && (words(l).at(0) <= fewParts || l[at]&bit != 0)
}

func (l Local) eachOf(host slot, use func(ops []byte)) {
	p := l.open()
	for i := sort.Search(p.hosts.len(), func(i int) bool { return p.hosts.at(i) >= host }); i < p.hosts.len() && p.hosts.at(i) == host; i++ {
		use(p.opsOf(i))
	}
}

// Hosts yields the Slot of each host that has ops, perhaps more than once.
func (l Local) Hosts(yield func(int32) bool) {
	hosts := l.open().hosts
	for i := 0; i < hosts.len() && yield(hosts.at(i)); i++ {
	}
}

// Append adds a host's ops, as policy.AppendChange writes them.
func (l Local) Append(b []byte, host int32) []byte {
	if l.mayHave(host) {
		l.eachOf(host, func(ops []byte) { b = append(b, ops...) })
	}
	return b
}

// SizeFor is how much Append adds.
func (l Local) SizeFor(host int32) (size int) {
	if l.mayHave(host) {
		l.eachOf(host, func(ops []byte) { size += len(ops) })
	}
	return size
}

// sizeForAll sums SizeFor over all hosts.
func (l Local) sizeForAll() (size int) {
	p := l.open()
	for i := range p.hosts.len() {
		size += len(p.opsOf(i))
	}
	return size
}

// localDraft makes one Local after another.
type localDraft struct {
	ops    []byte
	ends   words
	parts  []part
	packed words
	// segment is where the next Local goes. Replicas forget changes in the order of their age, so neighbours go at about the same time.
	segment []byte
}

type part struct {
	host    slot
	stretch int32
}

const (
	segmentSize = 32 << 10
	// A larger Local has memory of its own, so that a replica which forgets one tenant's flood of them early also frees it.
	largestInSegment = 1 << 10
	// largestDraft is the most memory that a draft keeps for the next.
	largestDraft = 64 << 10
)

func (d *localDraft) add(v id.Version, hosts []slot, ops ...policy.Op) {
	if len(hosts) > 0 {
		d.extend(hosts, policy.AppendChange(d.ops, v, ops...))
	}
}

// extend takes the ops with more appended, and gives those to some hosts.
func (d *localDraft) extend(hosts []slot, ops []byte) {
	for _, host := range hosts {
		d.parts = append(d.parts, part{host, int32(d.ends.len())})
	}
	d.ops, d.ends = ops, d.ends.and(int32(len(ops)))
}

// finish returns what has been drafted, and starts afresh.
func (d *localDraft) finish() Local {
	if len(d.parts) == 0 {
		return nil
	}
	packed := d.pack()
	if len(packed) > largestDraft {
		*d = localDraft{segment: d.segment}
	} else {
		*d = localDraft{d.ops[:0], d.ends[:0], d.parts[:0], packed[:0], d.segment}
	}
	if len(packed) > largestInSegment {
		return Local(slices.Clone(packed))
	}
	if len(packed) > cap(d.segment) {
		d.segment = make([]byte, 0, segmentSize)
	}
	d.segment = append(d.segment, packed...)
	local := slices.Clip(d.segment)
	d.segment = d.segment[len(local):]
	return local
}

func (d *localDraft) pack() words {
	slices.SortFunc(d.parts, func(a, b part) int { return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.stretch, b.stretch)) })
	b := d.packed.and(int32(len(d.parts))).and(int32(d.ends.len()))
	if len(d.parts) > fewParts {
		b = append(b, make([]byte, sieveBits/8)...)
		for _, p := range d.parts {
			at, bit := sieveBit(p.host)
			b[at] |= bit
		}
	}
	for _, p := range d.parts {
		b = b.and(p.host)
	}
	for i := 0; i < len(d.parts) && d.ends.len() > 1; i++ {
		b = b.and(d.parts[i].stretch)
	}
	return append(append(b, d.ends...), d.ops...)
}
