package model

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// The records that number in the millions are packed: their fields in a fixed order, with no tags.
// That is several times faster than CBOR, and makes no garbage. Each pack method serves for both
// writing and reading, so the two cannot differ. The order of its calls is the stored format.

// Packer appends to bytes or, if reading, takes from them.
type Packer struct {
	Bytes   []byte
	Reading bool
	Damaged bool
}

func Unpacker(b []byte) *Packer { return &Packer{Bytes: b, Reading: true} }

// Take returns the next n bytes, or none if there are too few.
func (p *Packer) Take(n int) (taken []byte) {
	if n < 0 || n > len(p.Bytes) {
		p.Bytes, p.Damaged = nil, true
		return nil
	}
	taken, p.Bytes = p.Bytes[:n], p.Bytes[n:]
	return taken
}

func PackNumber[N ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](p *Packer, n *N) {
	if !p.Reading {
		p.Bytes = binary.AppendUvarint(p.Bytes, uint64(*n))
	} else if value, size := binary.Uvarint(p.Bytes); size > 0 {
		*n, p.Bytes = N(value), p.Bytes[size:]
	} else {
		p.Take(-1)
	}
}

// PackWord always takes eight bytes.
func PackWord[N ~uint64 | ~int64](p *Packer, n *N) {
	if !p.Reading {
		p.Bytes = binary.LittleEndian.AppendUint64(p.Bytes, uint64(*n))
	} else if b := p.Take(8); b != nil {
		*n = N(binary.LittleEndian.Uint64(b))
	}
}

// Length packs a count of things that each take at least a byte.
func (p *Packer) Length(n int) int {
	PackNumber(p, &n)
	if p.Reading && (n < 0 || n > len(p.Bytes)) {
		p.Take(-1)
		return 0
	}
	return n
}

func (p *Packer) Flag(b *bool) {
	n := CountTrue(*b)
	PackNumber(p, &n)
	if p.Reading {
		*b = n != 0
	}
}

// Fixed packs an array.
func (p *Packer) Fixed(b []byte) {
	if p.Reading {
		copy(b, p.Take(len(b)))
	} else {
		p.Bytes = append(p.Bytes, b...)
	}
}

func PackText[S ~string](p *Packer, s *S) {
	if n := p.Length(len(*s)); p.Reading {
		*s = S(p.Take(n))
	} else {
		p.Bytes = append(p.Bytes, *s...)
	}
}

// PackList packs a list's length, and returns the list for the caller to pack its items.
func PackList[T any](p *Packer, list *[]T) []T {
	if n := p.Length(len(*list)); p.Reading && n > 0 {
		*list = make([]T, n)
	}
	return *list
}

func packNumbers[N ~uint32 | ~uint64](p *Packer, list *[]N) {
	for i := range PackList(p, list) {
		PackNumber(p, &(*list)[i])
	}
}

func (p *Packer) labels(labels *map[string]string) {
	n := p.Length(len(*labels))
	if n == 0 {
		return
	}
	keys := slices.Sorted(maps.Keys(*labels))
	if p.Reading {
		keys, *labels = make([]string, n), make(map[string]string, n)
	}
	for _, key := range keys {
		value := (*labels)[key]
		PackText(p, &key)
		PackText(p, &value)
		if p.Reading {
			(*labels)[key] = value
		}
	}
}

func (v *VM) Pack(p *Packer) {
	PackNumber(p, &v.ID)
	PackNumber(p, &v.Tenant)
	PackText(p, &v.Name)
	PackNumber(p, &v.Created)
	PackNumber(p, &v.Version)
	PackNumber(p, &v.Addr)
	PackNumber(p, &v.Host)
	packNumbers(p, &v.Groups)
	PackNumber(p, &v.Size.CPUs)
	PackNumber(p, &v.Size.MemoryMiB)
	p.labels(&v.Labels)
	PackText(p, &v.Image)
	for i := range PackList(p, &v.SSHKeys) {
		PackText(p, &v.SSHKeys[i])
	}
	PackText(p, &v.UserData)
	p.Flag(&v.Stopped)
	PackNumber(p, &v.Boot)
	PackNumber(p, &v.Placed)
	p.Flag(&v.Pinned)
	p.Flag(&v.HasRun)
	PackNumber(p, &v.Reported)
	PackText(p, &v.Reason)
	PackNumber(p, &v.Floating)
	for i := range PackList(p, &v.Quarantines) {
		q := &v.Quarantines[i]
		p.Flag(&q.ByOperator)
		p.Flag(&q.ByRestore)
		p.Flag(&q.Suspends)
		PackNumber(p, &q.Since)
		PackText(p, &q.Reason)
	}
	PackWord(p, &v.Serial)
	p.Flag(&v.Restored)
	PackNumber(p, &v.Heard.Session)
	PackNumber(p, &v.Heard.At)
	p.Flag(&v.Force)
	p.Flag(&v.Resumes)
	p.Flag(&v.Suspended)
	PackNumber(p, &v.Held.CPUs)
	PackNumber(p, &v.Held.MemoryMiB)
	PackNumber(p, &v.Disk)
	PackNumber(p, &v.NextDisk)
	if v.NextDisk != 0 {
		PackNumber(p, &v.Transfer.Step)
		PackNumber(p, &v.Transfer.To)
		p.Flag(&v.Transfer.Force)
		p.Flag(&v.Transfer.Pin)
		p.Flag(&v.Transfer.Live)
		PackNumber(p, &v.Transfer.Boot)
		PackText(p, &v.Transfer.Recalled)
		p.Flag(&v.Transfer.Started)
	}
	PackNumber(p, &v.Second.Since)
	if v.Second.Since != 0 {
		PackNumber(p, &v.Second.Host)
		p.Flag(&v.Second.Former)
	}
	PackNumber(p, &v.DiskMiB)
	PackNumber(p, &v.Snapshot)
	PackText(p, &v.Zone)
	PackText(p, &v.Spread.Group)
	p.Flag(&v.Spread.OverZones)
	PackNumber(p, &v.Limits.Bandwidth)
	PackNumber(p, &v.Limits.DiskIOPS)
	PackNumber(p, &v.Limits.DiskMiB)
	PackText(p, &v.LimitsMark)
	if PackOptional(p, &v.Rescue) {
		v.Rescue.pack(p)
	}
	if PackOptional(p, &v.Console) {
		v.Console.pack(p)
	}
	p.Flag(&v.LastOff)
	PackNumber(p, &v.Signs)
	p.Flag(&v.HasUnlistedDisk)
	p.Flag(&v.DiskLost)
	p.Flag(&v.MakesDisk)
}

func (g *Group) Pack(p *Packer) {
	PackNumber(p, &g.ID)
	PackNumber(p, &g.Tenant)
	PackText(p, &g.Name)
	PackText(p, &g.Description)
	PackNumber(p, &g.Created)
	PackNumber(p, &g.Version)
	for i := range PackList(p, &g.Rules) {
		p.rule(&g.Rules[i])
	}
	for i := range PackList(p, &g.RuleDescriptions) {
		p.rule(&g.RuleDescriptions[i].Rule)
		PackText(p, &g.RuleDescriptions[i].Text)
	}
	if PackOptional(p, &g.SetTable) {
		g.SetTable.pack(p)
	}
	for i := range PackList(p, &g.Ends) {
		p.rule(&g.Ends[i].Rule)
		PackNumber(p, &g.Ends[i].Set)
		PackNumber(p, &g.Ends[i].Expires)
		p.Flag(&g.Ends[i].Counted)
	}
}

func (p *Packer) rule(r *policy.Rule) {
	PackNumber(p, &r.Direction)
	PackNumber(p, &r.Proto)
	PackNumber(p, &r.Lo)
	PackNumber(p, &r.Hi)
	PackNumber(p, &r.Peer)
	PackNumber(p, &r.CIDR.Addr)
	PackNumber(p, &r.CIDR.Bits)
}

// PackOptional packs whether there is a value, and reports that for the caller to pack it.
func PackOptional[T any](p *Packer, v **T) bool {
	there := *v != nil
	p.Flag(&there)
	if there && p.Reading {
		*v = new(T)
	}
	return there
}

func (p *Packer) Advances(list *[]rollout.Advance) {
	for i := range PackList(p, list) {
		a := &(*list)[i]
		PackNumber(p, &a.Tenant)
		PackNumber(p, &a.Cleared)
		PackNumber(p, &a.Opened)
	}
}

func (r *GroupRef) Pack(p *Packer) {
	PackNumber(p, &r.ID)
	PackText(p, &r.Name)
}

func (r *RuleSpec) Pack(p *Packer) {
	p.rule(&r.Rule)
	PackText(p, &r.PeerName)
	if PackOptional(p, &r.Description) {
		PackText(p, r.Description)
	}
}
