// Package handover is the file in which the bridge gives the state of an earlier release to this one.
//
// Its types are frozen. They have the fields that release 0.5.0 stored, under the same names, and share no type
// with the live code. The bridge is built with a copy of this package, so it imports nothing else of the project.
package handover

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/fxamacker/cbor/v2"
)

// FileName is the handover's name in a controller's data folder.
const FileName = "handover"

// The file is this heading, the digest, and the state in CBOR.
const heading = "palisade handover, format 1\n"

var errNoHandover = errors.New("it is not a handover that this release can read")

// Write writes the bridge's own records, which have the shape of a State. It takes their digest before it encodes them.
func Write(to io.Writer, records any) error {
	encoding, err := cbor.EncOptions{Sort: cbor.SortCoreDeterministic, OmitEmpty: cbor.OmitEmptyGoValue}.EncMode()
	if err != nil {
		return err
	}
	digest := digestOf(records)
	if _, err := to.Write(append([]byte(heading), digest[:]...)); err != nil {
		return err
	}
	return encoding.NewEncoder(to).Encode(records)
}

// ReadDigest reads only the start of a file.
func ReadDigest(from io.Reader) (Digest, error) {
	start := make([]byte, len(heading)+len(Digest{}))
	if _, err := io.ReadFull(from, start); err != nil {
		return Digest{}, fmt.Errorf("%w: %w", errNoHandover, err)
	}
	digest, found := bytes.CutPrefix(start, []byte(heading))
	if !found {
		return Digest{}, errNoHandover
	}
	return Digest(digest), nil
}

// Read reads a file, and fails unless its State holds exactly what the bridge had in memory.
func Read(from io.Reader) (*State, Digest, error) {
	digest, err := ReadDigest(from)
	if err != nil {
		return nil, digest, err
	}
	decoding, err := cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()
	if err != nil {
		return nil, digest, err
	}
	s := new(State)
	if err := decoding.NewDecoder(from).Decode(s); err != nil {
		return nil, digest, fmt.Errorf("the handover is damaged: %w", err)
	}
	if digestOf(s) != digest {
		return nil, digest, errors.New("the handover is damaged: its records are not those that the bridge took the digest of")
	}
	return s, digest, nil
}
