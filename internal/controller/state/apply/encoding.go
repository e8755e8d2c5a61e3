package apply

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/pack"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

//go:generate go run github.com/palisade-cloud/palisade/internal/lab/packgen Command

// A logged command is its heading, its At and Steady, and then the rest, packed. An empty list or map comes back as nil, unless a pointer leads to it.

// heading begins each command. Formats 1 to 4 are those of earlier releases. The layout keeps a build with other fields from misreading it.
var heading = binary.LittleEndian.AppendUint32([]byte{5}, PackedLayout)

// Encode returns the command as it is logged.
func (c *Command) Encode() []byte {
	return c.AppendPacked(appendStamp(make([]byte, 0, 160), c.At, c.Steady))
}

func appendStamp(b []byte, at model.Time, steady model.SteadyReading) []byte {
	b = pack.AppendNumber(append(b, heading...), uint64(at))
	return pack.AppendNumber(pack.AppendNumber(b, uint64(steady.Clock)), uint64(steady.MS))
}

// readStamp returns a reader of what follows the stamp, which it puts in the command.
func (c *Command) readStamp(data []byte) (pack.Reader, error) {
	rest, known := bytes.CutPrefix(data, heading)
	if !known {
		return pack.Reader{}, errors.New("state: a command is in an unknown format; another release may have written it")
	}
	r := pack.NewReader(rest)
	c.At, c.Steady = model.Time(r.Number()), model.SteadyReading{Clock: model.SteadyClock(r.Number()), MS: int64(r.Number())}
	return r, nil
}

// Decode reads a logged command.
func Decode(data []byte) (*Command, error) {
	c := new(Command)
	return c, c.Decode(data)
}

// Decode fills a zero command with one that Encode wrote. The state keeps no Command, so one may be cleared and serve again.
func (c *Command) Decode(data []byte) error {
	r, err := c.readStamp(data)
	if err != nil {
		return err
	}
	c.Unpack(&r)
	if err := cmp.Or(r.End(), c.namedRevision().Check()); err != nil {
		return fmt.Errorf("state: decode command: %w", err)
	}
	return nil
}

func (c *Command) namedRevision() revision.Number {
	named := c.Revision
	if c.Genesis != nil {
		named = max(named, c.Genesis.Revision)
	}
	if c.Restore != nil {
		named = max(named, c.Restore.Revision)
	}
	return named
}

// Stamp gives a proposed command its At and Steady, without decoding what it asks for. One that has no At stays as it is.
func Stamp(data []byte, at model.Time, steady model.SteadyReading) []byte {
	var c Command
	r, err := c.readStamp(data)
	if err != nil || c.At == 0 || !r.More() {
		return data
	}
	const longestStamp = 3 * binary.MaxVarintLen64
	return append(appendStamp(make([]byte, 0, len(data)+longestStamp), at, steady), r.Rest()...)
}
