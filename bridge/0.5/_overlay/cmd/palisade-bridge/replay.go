package main

import (
	"bytes"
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

// replay returns the handover of each of a list of logs. It lets the importer's tests do without folders.
func replay(request io.Reader) (files [][]byte, _ error) {
	var logs []storedLog
	if err := cbor.NewDecoder(request).Decode(&logs); err != nil {
		return nil, err
	}
	for i := range logs {
		var file bytes.Buffer
		if err := logs[i].handOver(&file); err != nil {
			return nil, fmt.Errorf("log %d: %w", i, err)
		}
		files = append(files, file.Bytes())
	}
	return files, nil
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
