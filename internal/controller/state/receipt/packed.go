package receipt

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func (r *SeenRequest) Pack(p *model.Packer) {
	model.PackNumber(p, &r.Version)
	model.PackWord(p, &r.Nonce)
}

// The entries of histories leave out their versions, which the history holds.

// Pack starts with the key, so that it can be read alone.
func (r *Receipt) Pack(p *model.Packer) {
	p.Fixed(r.Key[:])
	model.PackWord(p, &r.Digest)
	model.PackNumber(p, &r.Applied)
	model.PackText(p, &r.Answer)
}

// PackedEntry is an entry of a history.
type PackedEntry struct {
	version id.Version
	weight  uint32
	bytes   []byte
}

// LastEntry is the last entry of a history that was packed into a part. The next is stored by how it differs.
type LastEntry struct {
	tenant  id.Tenant
	version id.Version
}

// Pack, when it reads, leaves the entry's bytes where they are.
func (last *LastEntry) Pack(p *model.Packer, t *id.Tenant, e *PackedEntry) {
	tenant, version := *t^last.tenant, e.version^last.version
	model.PackNumber(p, &tenant)
	model.PackNumber(p, &version)
	model.PackNumber(p, &e.weight)
	*last = LastEntry{tenant ^ last.tenant, version ^ last.version}
	if n := p.Length(len(e.bytes)); p.Reading {
		*t, e.version, e.bytes = last.tenant, last.version, p.Take(n)
	} else {
		p.Bytes = append(p.Bytes, e.bytes...)
	}
}
