package wire

import (
	"encoding/binary"
	"errors"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The two lists below are packed by hand, so that a replica can build an update by copying bytes that it encoded once.

var (
	le          = binary.LittleEndian
	errCutShort = errors.New("a packed list is cut short")
)

const (
	editHeader = 16
	entrySize  = 18
)

// AppendEdit adds a tenant's edit to Update.Edits.
func AppendEdit(b []byte, e policy.Edit) []byte {
	b = le.AppendUint32(b, uint32(e.Tenant))
	b = le.AppendUint64(b, uint64(e.Floor))
	b = le.AppendUint32(b, uint32(len(e.Ops)))
	return append(b, e.Ops...)
}

// ParseEdits appends the edits in b, which they go on pointing into, to list.
func ParseEdits(list []policy.Edit, b []byte) ([]policy.Edit, error) {
	for len(b) > 0 {
		if len(b) < editHeader || uint64(le.Uint32(b[12:])) > uint64(len(b)-editHeader) {
			return nil, errCutShort
		}
		end := editHeader + int(le.Uint32(b[12:]))
		list = append(list, policy.Edit{Tenant: id.Tenant(le.Uint32(b)), Floor: id.Version(le.Uint64(b[4:])), Ops: b[editHeader:end]})
		b = b[end:]
	}
	return list, nil
}

// Entry is what every host knows of another. A later entry for a host replaces an earlier one.
type Entry struct {
	policy.Route
	// Session is the one that is not fenced, or zero.
	Session id.Session
}

// AppendEntry adds an entry to Update.Directory.
func AppendEntry(b []byte, e Entry) []byte {
	b = le.AppendUint32(b, uint32(e.Host))
	b = le.AppendUint16(le.AppendUint32(b, uint32(e.Tunnel.Addr)), e.Tunnel.Port)
	return le.AppendUint64(b, uint64(e.Session))
}

// ParseEntries reads Update.Directory.
func ParseEntries(b []byte) ([]Entry, error) {
	if len(b)%entrySize != 0 {
		return nil, errCutShort
	}
	list := make([]Entry, 0, len(b)/entrySize)
	for ; len(b) > 0; b = b[entrySize:] {
		tunnel := policy.Endpoint{Addr: policy.Addr(le.Uint32(b[4:])), Port: le.Uint16(b[8:])}
		list = append(list, Entry{policy.Route{Host: id.Host(le.Uint32(b)), Tunnel: tunnel}, id.Session(le.Uint64(b[10:]))})
	}
	return list, nil
}
