package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// storedLog is what a controller's folder would hold.
type storedLog struct {
	Snapshot []byte // empty if the log starts from nothing
	Commands [][]byte
	ClosedAt state.Time
}

// replay reads logs, and writes the handover of each as a string of bytes. It lets the importer's tests do without folders.
func replay(out io.Writer, in io.Reader) error {
	for logs, n := cbor.NewDecoder(in), 1; ; n++ {
		var log storedLog
		if err := logs.Decode(&log); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var file bytes.Buffer
		if err := log.handOver(&file); err != nil {
			return fmt.Errorf("log %d: %w", n, err)
		}
		if err := cbor.NewEncoder(out).Encode(file.Bytes()); err != nil {
			return err
		}
	}
}

func (log *storedLog) handOver(to io.Writer) (err error) {
	s := state.New()
	if len(log.Snapshot) > 0 {
		if s, err = state.Load(bytes.NewReader(log.Snapshot)); err != nil {
			return err
		}
	}
	for _, data := range log.Commands {
		c, err := state.Decode(data)
		if err != nil {
			return err
		}
		s.Apply(c)
	}
	s.Apply(state.Closing(log.ClosedAt, nil))
	records, err := s.HandOver()
	if err != nil {
		return err
	}
	return handover.Write(to, records)
}
