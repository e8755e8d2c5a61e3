package state

import (
	"errors"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// shortAnswer is the most bytes of an answer that stay with a recent key whatever happens.
	shortAnswer = 64
	// receiptWeight is the weight of an older receipt, but for its answer.
	receiptWeight = 56
)

// receipts remembers idempotency keys. Each is recent for a while, whoever sends others and however
// long their answers are. It then joins its tenant's older ones. Room for those, and for the long answers of recent
// keys, is made at the cost of the tenant that has most.
type receipts struct {
	*history // the older ones
	recent   recentKeys
	long     *history // answers
	undated  *undatedKeys
	// byKey needs no tenant: a key's scope decides whose queue it is in.
	byKey   *keyIndex
	exists  func(id.Tenant) bool
	scratch []byte
}

func newReceipts(exists func(id.Tenant) bool) *receipts {
	rs := &receipts{recent: recentKeys{least: leastRecentKeys, most: mostRecentKeys}, byKey: new(keyIndex), exists: exists, undated: newUndatedKeys()}
	rs.history = newHistory(retention{kept: 16, keptForFleet: 10_000, share: 14 << 20, budget: 28 << 20}, rs.unlist)
	rs.long = newHistory(retention{kept: 16, keptForFleet: 16, share: 32 << 20, budget: 32 << 20}, func(packedEntry) {})
	rs.long.beFair()
	return rs
}

func keyOf(packedReceipt packedEntry) (key [16]byte) {
	copy(key[:], packedReceipt.bytes)
	return key
}

// current reports whether an entry is its key's newest.
func (rs *receipts) current(e packedEntry) bool { return rs.byKey.get(keyOf(e)) == e.version }

func (rs *receipts) unlist(e packedEntry) {
	if rs.current(e) {
		rs.byKey.delete(keyOf(e))
	}
}

// add stores one of the older receipts.
func (rs *receipts) add(t id.Tenant, r *receipt) {
	p := packer{bytes: rs.scratch[:0]}
	r.pack(&p)
	rs.scratch = p.bytes
	rs.addPacked(t, packedEntry{r.Version, uint32(receiptWeight + len(r.Answer)), p.bytes})
}

func (rs *receipts) addPacked(t id.Tenant, e packedEntry) {
	rs.byKey.set(keyOf(e), e.version)
	rs.push(t, e)
}

func (rs *receipts) addRecent(t id.Tenant, r receipt) {
	rs.pushRecent(t, r)
	for range 2 { // so that a burst's keys go in time, but not all in one command
		if e, isOld := rs.recent.popOld(); isOld {
			rs.age(e)
		}
	}
}

func (rs *receipts) pushRecent(t id.Tenant, r receipt) {
	if len(r.Answer) > shortAnswer {
		rs.long.push(t, packedEntry{r.Version, uint32(len(r.Answer)), []byte(r.Answer)})
		r.Answer = r.gist()
	}
	p := packer{bytes: rs.scratch[:0]}
	r.pack(&p)
	packNumber(&p, &t)
	rs.scratch = p.bytes
	rs.addPackedRecent(id.Fleet, packedEntry{r.Version, 1, p.bytes})
}

func (rs *receipts) addPackedRecent(_ id.Tenant, e packedEntry) {
	rs.byKey.set(keyOf(e), e.version)
	rs.recent.push(e)
}

// gist is what is left of a long answer once it is lost.
func (r *receipt) gist() cbor.ByteString {
	if r.Applied != 0 {
		return ""
	}
	refusal := new(Error)
	r.decode(refusal)
	return cbor.ByteString(marshal(&Error{Code: refusal.Code, Message: "the request was refused"}))
}

// unpackRecent returns a recent receipt with all that is left of its answer, and its tenant.
func (rs *receipts) unpackRecent(v id.Version, packed []byte) (r *receipt, t id.Tenant) {
	r, p := &receipt{Version: v}, unpacker(packed)
	r.pack(p)
	packNumber(p, &t)
	if long := rs.long.find(t, v); long != nil {
		r.Answer = cbor.ByteString(long)
	}
	return r, t
}

// age takes a receipt that is no longer recent.
func (rs *receipts) age(e packedEntry) {
	r, t := rs.unpackRecent(e.version, e.bytes)
	if rs.long.find(t, e.version) != nil {
		rs.long.pop(t)
	}
	if !rs.current(e) || !rs.exists(t) {
		rs.unlist(e)
		return
	}
	rs.beFair()
	rs.add(t, r)
}

func (rs *receipts) lookUp(t id.Tenant, key [16]byte) *receipt {
	v := rs.byKey.get(key)
	if v == 0 {
		return rs.undated.lookUp(t, key)
	}
	if packed := rs.recent.find(v); packed != nil {
		r, _ := rs.unpackRecent(v, packed)
		return r
	}
	r := &receipt{Version: v}
	r.pack(unpacker(rs.find(t, v)))
	return r
}

// forget drops a deleted tenant's receipts, but for the recent ones, which go in their turn.
func (rs *receipts) forget(t id.Tenant) {
	rs.history.forget(t)
	rs.long.forget(t)
	rs.undated.forget(t)
}

func (rs *receipts) load(p *part) error {
	return errors.Join(unpackRuns(p.Receipts, rs.addPacked), unpackRuns(p.RecentReceipts, rs.addPackedRecent), unpackRuns(p.LongAnswers, rs.long.push),
		unpackRuns(p.UndatedReceipts, rs.undated.addPacked))
}
