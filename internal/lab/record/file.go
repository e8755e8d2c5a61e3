package record

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	header = "palisade record %d\n"
	format = 2
	// chunk bounds the entries in one gob message, which is built whole in memory.
	chunk = 1 << 16
)

// Save writes the record: a line with the format's version, then gob-encoded
// parts that Merge to the whole, then an end mark.
func (r *Record) Save(w io.Writer) error {
	buffered := bufio.NewWriterSize(w, 1<<20)
	_, err := fmt.Fprintf(buffered, header, format)
	encoder := gob.NewEncoder(buffered)
	put := func(f frame) {
		if err == nil {
			err = encoder.Encode(f)
		}
	}
	rest := *r
	rest.Changes, rest.Glances, rest.Sends, rest.Fates = nil, nil, nil, nil
	for changes := range slices.Chunk(r.Changes, chunk) {
		put(frame{Part: Record{Changes: changes}})
	}
	for glances := range slices.Chunk(r.Glances, chunk) {
		put(frame{Part: Record{Glances: glances}})
	}
	for sends := range slices.Chunk(r.Sends, chunk) {
		put(frame{Part: Record{Sends: sends}})
	}
	for fates := range slices.Chunk(r.Fates, chunk) {
		put(frame{Part: Record{Fates: fates}})
	}
	put(frame{Part: rest, Last: true})
	return errors.Join(err, buffered.Flush())
}

// frame marks the last part, so that a file that was cut short is not taken for
// a shorter run.
type frame struct {
	Part Record
	Last bool
}

// Load reads what Save wrote.
func Load(r io.Reader) (*Record, error) {
	buffered := bufio.NewReaderSize(r, 1<<20)
	var version int
	if _, err := fmt.Fscanf(buffered, header, &version); err != nil {
		return nil, errors.New("not the record of a run")
	}
	if version != format {
		return nil, fmt.Errorf("the record has format %d, and this program reads format %d", version, format)
	}
	whole := &Record{}
	for decoder := gob.NewDecoder(buffered); ; {
		var f frame
		if err := decoder.Decode(&f); err != nil {
			return nil, fmt.Errorf("the record is damaged or cut short: %w", err)
		}
		whole.Merge(&f.Part)
		if f.Last {
			return whole, nil
		}
	}
}
