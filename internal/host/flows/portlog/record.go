package portlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A record is a flow and a period in which it had its port. In a coveredFile it has only the period and the NAT address.
type record struct {
	nat.Use
	vm.Period
}

// A record has a fixed size and ends with a checksum, so damage costs only the records that it touches.
const recordSize, sumAt = 32, 28

var le = binary.LittleEndian

func (r record) append(b []byte) []byte {
	b = le.AppendUint64(b, uint64(r.From))
	for _, n := range [...]uint32{uint32(r.Until - r.From), uint32(r.Public.Addr), uint32(r.Peer.Addr)} {
		b = le.AppendUint32(b, n)
	}
	for _, n := range [...]uint16{r.Public.Port, r.Peer.Port, r.Caller, uint16(r.Proto)} {
		b = le.AppendUint16(b, n)
	}
	return le.AppendUint32(b, crc32.ChecksumIEEE(b[len(b)-sumAt:]))
}

func parseRecord(b *[recordSize]byte) (r record, sound bool) {
	r.From = policy.Time(le.Uint64(b[:]))
	r.Until = r.From + policy.Time(le.Uint32(b[8:]))
	r.Public = policy.Endpoint{Addr: policy.Addr(le.Uint32(b[12:])), Port: le.Uint16(b[20:])}
	r.Peer = policy.Endpoint{Addr: policy.Addr(le.Uint32(b[16:])), Port: le.Uint16(b[22:])}
	r.Caller, r.Proto = le.Uint16(b[24:]), b[26]
	return r, le.Uint32(b[sumAt:]) == crc32.ChecksumIEEE(b[:sumAt])
}

// readRecords visits a file's sound records, and reports whether those were all that it was ever given.
func readRecords(path string, visit func(record)) (whole bool) {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	var b [recordSize]byte
	in, whole := bufio.NewReaderSize(f, 64<<10), true
	for {
		if _, err := io.ReadFull(in, b[:]); err != nil {
			return whole && errors.Is(err, io.EOF)
		}
		if r, sound := parseRecord(&b); sound {
			visit(r)
		} else {
			whole = false
		}
	}
}

// appendRecords writes as many as fit under a size, and returns their bytes. It writes over a last record that is torn.
func appendRecords(path string, records []byte, limit int64) (int, error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	var written int
	size, err := f.Seek(0, io.SeekEnd)
	if err == nil {
		size -= size % recordSize
		written, err = f.WriteAt(records[:min(int64(len(records)), max(0, limit-size))], size)
	}
	return written, errors.Join(err, f.Close())
}
