package wire

import (
	"bytes"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Nearly all messages are an update with nothing but edits, or its acknowledgement. Those
// have a short form that needs no reflection. It starts with a zero byte, which no CBOR map does.
const (
	shortAck    = 1 + 8
	shortUpdate = 1 + 4*8
)

func packUp(b []byte, m *Up) ([]byte, bool) {
	if m.Ack == 0 {
		return nil, false
	}
	return le.AppendUint64(append(b, 0), m.Ack), true
}

func unpackUp(b []byte, m *Up) bool {
	if len(b) != shortAck || b[0] != 0 {
		return false
	}
	m.Ack = le.Uint64(b[1:])
	return true
}

// Plain reports whether the update has nothing but versions, edits and a renewal.
func (u *Update) Plain() bool {
	return u.Reset == 0 && len(u.Chunks)+len(u.Loading)+len(u.Drops)+len(u.Directory)+len(u.Controllers) == 0 &&
		u.Network == nil && u.Standing == nil && u.Panel == nil && u.VMs == nil
}

func packDown(b []byte, m *Down) ([]byte, bool) {
	u := m.Update
	if u == nil || !u.Plain() {
		return nil, false
	}
	b = append(b, 0)
	for _, n := range [...]uint64{u.Seq, uint64(u.From), uint64(u.To), uint64(u.Renewed)} {
		b = le.AppendUint64(b, n)
	}
	return append(b, u.Edits...), true
}

func unpackDown(b []byte, m *Down) bool {
	if len(b) < shortUpdate || b[0] != 0 {
		return false
	}
	m.Update = &Update{
		Seq: le.Uint64(b[1:]), From: id.Version(le.Uint64(b[9:])), To: id.Version(le.Uint64(b[17:])),
		Renewed: Nonce(le.Uint64(b[25:])), Edits: bytes.Clone(b[shortUpdate:]),
	}
	return true
}
