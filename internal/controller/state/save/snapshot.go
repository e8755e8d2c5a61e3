package save

import (
	"bytes"
	"hash/crc32"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// A snapshot is its heading, then frames. Each frame holds one part and its checksum, so writing never holds all the records' bytes at once.
// What no frozen copy has comes first, then the header, and then the records of each of store.Kinds.

// Frame is one part of a snapshot, as it is written.
type Frame struct {
	_    struct{} `cbor:",toarray"`
	Part []byte
	CRC  uint32
}

// part has Kind and Records, or one other field.
type part struct {
	// Ledger is the next piece of the ledger.
	Ledger []byte `cbor:"16,keyasint,omitempty"`
	// These hold packed entries, one after another. See receipt.Receipts.
	Requests        []byte `cbor:"13,keyasint,omitempty"`
	Receipts        []byte `cbor:"14,keyasint,omitempty"`
	RecentReceipts  []byte `cbor:"80,keyasint,omitempty"`
	LongAnswers     []byte `cbor:"81,keyasint,omitempty"`
	UndatedReceipts []byte `cbor:"730,keyasint,omitempty"`

	Header  *header `cbor:"1,keyasint,omitempty"`
	Kind    int     `cbor:"1201,keyasint,omitempty"`
	Records []byte  `cbor:"1202,keyasint,omitempty"`
	End     bool    `cbor:"10,keyasint,omitempty"`
}

type header struct {
	Revision revision.Number `cbor:"1014,keyasint,omitempty"`
	// Layout is that of the packed groups, VMs and answers.
	Layout       uint32            `cbor:"1200,keyasint,omitempty"`
	Results      fingerprint.Sum   `cbor:"900,keyasint,omitempty"`
	Fingerprints []fingerprint.Sum `cbor:"901,keyasint,omitempty"`
	KeyTicks     []id.Version      `cbor:"730,keyasint,omitempty"`
	KeyDates     []receipt.KeyDate `cbor:"731,keyasint,omitempty"`
}

// Snapshot captures the state without copying its records or histories.
// The function that it returns may run while later commands apply, and writes the same bytes for the same state.
// It never works for long without a write, which may be empty, so the writer can set its pace.
func Snapshot(s *store.Txn) func(io.Writer) error {
	frozen, ledger := s.Capture()
	rs := s.Receipts()
	requests, older, recent, long, undated := s.Requests().Recent, rs.Capture(), rs.Recent.Capture(), rs.Long.Capture(), rs.Undated.Capture()
	keyTicks, keyDates := rs.Undated.Ticks, rs.Recent.Dates

	return func(out io.Writer) error {
		w := partWriter{out: model.Encoding.NewEncoder(out)}
		_, w.err = io.WriteString(out, Heading)
		for encoded := range ledger {
			for piece := range slices.Chunk(encoded, store.BytesPerPart) {
				w.write(part{Ledger: piece})
			}
		}
		writeRequests(&w, requests)
		writeRuns(&w, older, func(b []byte) part { return part{Receipts: b} })
		writeRuns(&w, recent, func(b []byte) part { return part{RecentReceipts: b} })
		writeRuns(&w, long, func(b []byte) part { return part{LongAnswers: b} })
		writeRuns(&w, undated, func(b []byte) part { return part{UndatedReceipts: b} })
		w.write(part{Header: &header{
			Revision: frozen.Ledger().Revision(), Layout: model.PackedLayout, Results: frozen.Results(), Fingerprints: frozen.Fingerprints(func() { _, _ = out.Write(nil) }),
			KeyTicks: keyTicks, KeyDates: keyDates,
		}})
		for _, kind := range store.Kinds {
			for records := range kind.Parts(frozen) {
				w.write(part{Kind: kind.Key(), Records: records})
			}
		}
		w.write(part{End: true})
		return w.err
	}
}

// partWriter uses its buffers again for each part.
type partWriter struct {
	out     *cbor.Encoder
	packer  model.Packer
	encoded bytes.Buffer
	err     error
}

func (w *partWriter) write(p part) {
	w.encoded.Reset()
	if w.err == nil {
		w.err = model.Encoding.MarshalToBuffer(&p, &w.encoded)
	}
	if data := w.encoded.Bytes(); w.err == nil {
		w.err = w.out.Encode(Frame{Part: data, CRC: crc32.ChecksumIEEE(data)})
	}
}

// flush makes a part of what has been packed, if that is at least so many bytes.
func (w *partWriter) flush(least int, wrap func([]byte) part) bool {
	if len(w.packer.Bytes) < least {
		return false
	}
	w.write(wrap(w.packer.Bytes))
	w.packer.Bytes = w.packer.Bytes[:0]
	return true
}
