package receipt

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// shortAnswer is the most bytes of an answer that stay with a recent key whatever happens.
	shortAnswer = 64
	// receiptWeight is the weight of an older receipt, but for its answer.
	receiptWeight = 56
)

// Receipts remembers idempotency keys. Each is recent for a while, whoever sends others and however
// long their answers are. It then joins its tenant's older ones. Room for those, and for the long answers of recent
// keys, is made at the cost of the tenant that has most.
type Receipts struct {
	*history // the older ones
	Recent   recentKeys
	Long     *history // answers
	Undated  *undatedKeys
	// ByKey needs no tenant: a key's scope decides whose queue it is in.
	ByKey   *KeyIndex
	exists  func(id.Tenant) bool
	scratch []byte
}

func New(exists func(id.Tenant) bool) *Receipts {
	rs := &Receipts{Recent: recentKeys{Least: LeastRecentKeys, Most: mostRecentKeys}, ByKey: new(KeyIndex), exists: exists, Undated: newUndatedKeys()}
	rs.history = newHistory(Retention{Kept: 16, keptForFleet: 10_000, Share: 14 << 20, Budget: 28 << 20}, rs.unlist)
	rs.Long = newHistory(Retention{Kept: 16, keptForFleet: 16, Share: 32 << 20, Budget: 32 << 20}, func(PackedEntry) {})
	rs.Long.beFair()
	return rs
}

func KeyOf(packedReceipt PackedEntry) (key [16]byte) {
	copy(key[:], packedReceipt.bytes)
	return key
}

// current reports whether an entry is its key's newest.
func (rs *Receipts) current(e PackedEntry) bool { return rs.ByKey.get(KeyOf(e)) == e.version }

func (rs *Receipts) unlist(e PackedEntry) {
	if rs.current(e) {
		rs.ByKey.delete(KeyOf(e))
	}
}

// Add stores one of the older receipts.
func (rs *Receipts) Add(t id.Tenant, r *Receipt) {
	p := model.Packer{Bytes: rs.scratch[:0]}
	r.Pack(&p)
	rs.scratch = p.Bytes
	rs.AddPacked(t, PackedEntry{r.Version, uint32(receiptWeight + len(r.Answer)), p.Bytes})
}

func (rs *Receipts) AddPacked(t id.Tenant, e PackedEntry) {
	rs.ByKey.set(KeyOf(e), e.version)
	rs.Push(t, e)
}

func (rs *Receipts) AddRecent(t id.Tenant, r Receipt) {
	rs.PushRecent(t, r)
	for range 2 { // so that a burst's keys go in time, but not all in one command
		if e, isOld := rs.Recent.popOld(); isOld {
			rs.age(e)
		}
	}
}

func (rs *Receipts) PushRecent(t id.Tenant, r Receipt) {
	if len(r.Answer) > shortAnswer {
		rs.Long.Push(t, PackedEntry{r.Version, uint32(len(r.Answer)), []byte(r.Answer)})
		r.Answer = r.Gist()
	}
	p := model.Packer{Bytes: rs.scratch[:0]}
	r.Pack(&p)
	model.PackNumber(&p, &t)
	rs.scratch = p.Bytes
	rs.AddPackedRecent(id.Fleet, PackedEntry{r.Version, 1, p.Bytes})
}

func (rs *Receipts) AddPackedRecent(_ id.Tenant, e PackedEntry) {
	rs.ByKey.set(KeyOf(e), e.version)
	rs.Recent.push(e)
}

// Gist is what is left of a long answer once it is lost.
func (r *Receipt) Gist() cbor.ByteString {
	if r.Applied != 0 {
		return ""
	}
	refusal := new(model.Error)
	r.Decode(refusal)
	return cbor.ByteString(model.Marshal(&model.Error{Code: refusal.Code, Message: "the request was refused"}))
}

// unpackRecent returns a recent receipt with all that is left of its answer, and its tenant.
func (rs *Receipts) unpackRecent(v id.Version, packed []byte) (r *Receipt, t id.Tenant) {
	r, p := &Receipt{Version: v}, model.Unpacker(packed)
	r.Pack(p)
	model.PackNumber(p, &t)
	if long := rs.Long.find(t, v); long != nil {
		r.Answer = cbor.ByteString(long)
	}
	return r, t
}

// age takes a receipt that is no longer recent.
func (rs *Receipts) age(e PackedEntry) {
	r, t := rs.unpackRecent(e.version, e.bytes)
	if rs.Long.find(t, e.version) != nil {
		rs.Long.Pop(t)
	}
	if !rs.current(e) || !rs.exists(t) {
		rs.unlist(e)
		return
	}
	rs.beFair()
	rs.Add(t, r)
}

func (rs *Receipts) LookUp(t id.Tenant, key [16]byte) *Receipt {
	v := rs.ByKey.get(key)
	if v == 0 {
		return rs.Undated.lookUp(t, key)
	}
	if packed := rs.Recent.find(v); packed != nil {
		r, _ := rs.unpackRecent(v, packed)
		return r
	}
	r := &Receipt{Version: v}
	r.Pack(model.Unpacker(rs.find(t, v)))
	return r
}

// Forget drops a deleted tenant's receipts, but for the recent ones, which go in their turn.
func (rs *Receipts) Forget(t id.Tenant) {
	rs.forget(t)
	rs.Long.forget(t)
	rs.Undated.forget(t)
}
