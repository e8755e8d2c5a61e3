package state

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The records that number in the millions are packed: their fields in a fixed order, with no tags.
// That is several times faster than CBOR, and makes no garbage. Each pack method serves for both
// writing and reading, so the two cannot differ. The order of its calls is the stored format.

// packer appends to bytes or, if reading, takes from them.
type packer struct {
	bytes   []byte
	reading bool
	damaged bool
}

func unpacker(b []byte) *packer { return &packer{bytes: b, reading: true} }

// take returns the next n bytes, or none if there are too few.
func (p *packer) take(n int) (taken []byte) {
	if n < 0 || n > len(p.bytes) {
		p.bytes, p.damaged = nil, true
		return nil
	}
	taken, p.bytes = p.bytes[:n], p.bytes[n:]
	return taken
}

func packNumber[N ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](p *packer, n *N) {
	if !p.reading {
		p.bytes = binary.AppendUvarint(p.bytes, uint64(*n))
	} else if value, size := binary.Uvarint(p.bytes); size > 0 {
		*n, p.bytes = N(value), p.bytes[size:]
	} else {
		p.take(-1)
	}
}

// packWord always takes eight bytes.
func packWord[N ~uint64 | ~int64](p *packer, n *N) {
	if !p.reading {
		p.bytes = binary.LittleEndian.AppendUint64(p.bytes, uint64(*n))
	} else if b := p.take(8); b != nil {
		*n = N(binary.LittleEndian.Uint64(b))
	}
}

// length packs a count of things that each take at least a byte.
func (p *packer) length(n int) int {
	packNumber(p, &n)
	if p.reading && (n < 0 || n > len(p.bytes)) {
		p.take(-1)
		return 0
	}
	return n
}

func (p *packer) flag(b *bool) {
	n := set(*b)
	packNumber(p, &n)
	if p.reading {
		*b = n != 0
	}
}

// fixed packs an array.
func (p *packer) fixed(b []byte) {
	if p.reading {
		copy(b, p.take(len(b)))
	} else {
		p.bytes = append(p.bytes, b...)
	}
}

func packText[S ~string](p *packer, s *S) {
	if n := p.length(len(*s)); p.reading {
		*s = S(p.take(n))
	} else {
		p.bytes = append(p.bytes, *s...)
	}
}

// packList packs a list's length, and returns the list for the caller to pack its items.
func packList[T any](p *packer, list *[]T) []T {
	if n := p.length(len(*list)); p.reading && n > 0 {
		*list = make([]T, n)
	}
	return *list
}

func packNumbers[N ~uint32 | ~uint64](p *packer, list *[]N) {
	for i := range packList(p, list) {
		packNumber(p, &(*list)[i])
	}
}

func (p *packer) labels(labels *map[string]string) {
	n := p.length(len(*labels))
	if n == 0 {
		return
	}
	keys := slices.Sorted(maps.Keys(*labels))
	if p.reading {
		keys, *labels = make([]string, n), make(map[string]string, n)
	}
	for _, key := range keys {
		value := (*labels)[key]
		packText(p, &key)
		packText(p, &value)
		if p.reading {
			(*labels)[key] = value
		}
	}
}

func (v *VM) pack(p *packer) {
	packNumber(p, &v.ID)
	packNumber(p, &v.Tenant)
	packText(p, &v.Name)
	packNumber(p, &v.Created)
	packNumber(p, &v.Version)
	packNumber(p, &v.Addr)
	packNumber(p, &v.Host)
	packNumbers(p, &v.Groups)
	packNumber(p, &v.Size.CPUs)
	packNumber(p, &v.Size.MemoryMiB)
	p.labels(&v.Labels)
	packText(p, &v.Image)
	for i := range packList(p, &v.SSHKeys) {
		packText(p, &v.SSHKeys[i])
	}
	packText(p, &v.UserData)
	p.flag(&v.Stopped)
	packNumber(p, &v.Boot)
	packNumber(p, &v.Placed)
	p.flag(&v.Pinned)
	p.flag(&v.HasRun)
	packNumber(p, &v.Reported)
	packText(p, &v.Reason)
	packNumber(p, &v.Floating)
	for i := range packList(p, &v.Quarantines) {
		q := &v.Quarantines[i]
		p.flag(&q.ByOperator)
		p.flag(&q.ByRestore)
		p.flag(&q.Suspends)
		packNumber(p, &q.Since)
		packText(p, &q.Reason)
	}
	packWord(p, &v.Serial)
	p.flag(&v.Restored)
	packNumber(p, &v.Heard.Session)
	packNumber(p, &v.Heard.At)
	p.flag(&v.Force)
	p.flag(&v.Resumes)
	p.flag(&v.Suspended)
	packNumber(p, &v.Held.CPUs)
	packNumber(p, &v.Held.MemoryMiB)
	packNumber(p, &v.Disk)
	packNumber(p, &v.NextDisk)
	if v.NextDisk != 0 {
		packNumber(p, &v.Transfer.Step)
		packNumber(p, &v.Transfer.To)
		p.flag(&v.Transfer.Force)
		p.flag(&v.Transfer.Pin)
		p.flag(&v.Transfer.Live)
		packNumber(p, &v.Transfer.Boot)
		packText(p, &v.Transfer.Recalled)
		p.flag(&v.Transfer.Started)
	}
	packNumber(p, &v.Second.Since)
	if v.Second.Since != 0 {
		packNumber(p, &v.Second.Host)
		p.flag(&v.Second.Former)
	}
	packNumber(p, &v.DiskMiB)
	packNumber(p, &v.Snapshot)
	packText(p, &v.Zone)
	packText(p, &v.Spread.Group)
	p.flag(&v.Spread.OverZones)
	packNumber(p, &v.Limits.Bandwidth)
	packNumber(p, &v.Limits.DiskIOPS)
	packNumber(p, &v.Limits.DiskMiB)
	packText(p, &v.LimitsMark)
	if packOptional(p, &v.Rescue) {
		v.Rescue.pack(p)
	}
	if packOptional(p, &v.Console) {
		v.Console.pack(p)
	}
	p.flag(&v.LastOff)
	packNumber(p, &v.Signs)
	p.flag(&v.HasUnlistedDisk)
	p.flag(&v.DiskLost)
	p.flag(&v.MakesDisk)
}

func (g *Group) pack(p *packer) {
	packNumber(p, &g.ID)
	packNumber(p, &g.Tenant)
	packText(p, &g.Name)
	packText(p, &g.Description)
	packNumber(p, &g.Created)
	packNumber(p, &g.Version)
	for i := range packList(p, &g.Rules) {
		p.rule(&g.Rules[i])
	}
	for i := range packList(p, &g.RuleDescriptions) {
		p.rule(&g.RuleDescriptions[i].Rule)
		packText(p, &g.RuleDescriptions[i].Text)
	}
	if packOptional(p, &g.sets) {
		g.sets.pack(p)
	}
	for i := range packList(p, &g.deadlines) {
		p.rule(&g.deadlines[i].rule)
		packNumber(p, &g.deadlines[i].set)
		packNumber(p, &g.deadlines[i].expires)
		p.flag(&g.deadlines[i].counted)
	}
}

func (p *packer) rule(r *policy.Rule) {
	packNumber(p, &r.Direction)
	packNumber(p, &r.Proto)
	packNumber(p, &r.Lo)
	packNumber(p, &r.Hi)
	packNumber(p, &r.Peer)
	packNumber(p, &r.CIDR.Addr)
	packNumber(p, &r.CIDR.Bits)
}

func (r *seenRequest) pack(p *packer) {
	packNumber(p, &r.Version)
	packWord(p, &r.Nonce)
}

// The entries of histories leave out their versions, which the history holds.

// pack starts with the key, so that it can be read alone.
func (r *receipt) pack(p *packer) {
	p.fixed(r.Key[:])
	packWord(p, &r.Digest)
	packNumber(p, &r.Applied)
	packText(p, &r.Answer)
}

// packedEntry is an entry of a history.
type packedEntry struct {
	version id.Version
	weight  uint32
	bytes   []byte
}

// lastEntry is the last entry of a history that was packed into a part. The next is stored by how it differs.
type lastEntry struct {
	tenant  id.Tenant
	version id.Version
}

// pack, when it reads, leaves the entry's bytes where they are.
func (last *lastEntry) pack(p *packer, t *id.Tenant, e *packedEntry) {
	tenant, version := *t^last.tenant, e.version^last.version
	packNumber(p, &tenant)
	packNumber(p, &version)
	packNumber(p, &e.weight)
	*last = lastEntry{tenant ^ last.tenant, version ^ last.version}
	if n := p.length(len(e.bytes)); p.reading {
		*t, e.version, e.bytes = last.tenant, last.version, p.take(n)
	} else {
		p.bytes = append(p.bytes, e.bytes...)
	}
}
