package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// unconfirmed is a folder that lists the changes which the kernel's cache may show, and which no sync has confirmed. A survey reports
// each such fact as it was before, so the log never knows what the device lacks.
//
// The folder is in /run, so it outlasts an agent, as the cache does, and ends with the host's boot. An entry goes only when its fact has been
// written anew and synced, since a second sync alone can succeed with nothing written. Entries are symbolic links, for which a full /run has room.
// Whoever does not hold the store's lock reads the fact first, and then its entry. It is empty for a program that reports to nobody.
type unconfirmed string

// A fact is something about a store or a disk that the log relies on.
type fact string

const (
	// factGeneration is that of a store or a disk. A store of generation zero is none.
	factGeneration fact = "generation"
	// These say that a disk has a folder, that this has its layer, and that it has a whole rescue disk.
	factFolder fact = "folder"
	factLayer  fact = "layer"
	factRescue fact = "rescue"
)

func (u unconfirmed) path(f fact, of fmt.Stringer) string {
	return filepath.Join(string(u), of.String()+"-"+string(f))
}

// change calls write, which must write the whole fact and sync it. was is the generation before, if the fact is one.
func (u unconfirmed) change(f fact, of fmt.Stringer, was vm.Generation, write func() error) error {
	if u == "" {
		return write()
	}
	if err := os.MkdirAll(string(u), 0o700); err != nil {
		return err
	}
	// An entry that is there already has what was last confirmed.
	if err := os.Symlink(strconv.FormatUint(uint64(was), 10), u.path(f, of)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	return u.forget(of, f)
}

func (u unconfirmed) has(f fact, of fmt.Stringer) bool { return u != "" && !missing(u.path(f, of)) }

// confirmed lowers a generation that has been read to the last that was synced.
func (u unconfirmed) confirmed(of fmt.Stringer, read vm.Generation) vm.Generation {
	if u == "" {
		return read
	}
	text, _ := os.Readlink(u.path(factGeneration, of)) // As a rule there is none.
	if was, err := strconv.ParseUint(text, 10, 64); err == nil {
		return min(read, vm.Generation(was))
	}
	return read
}

func (u unconfirmed) forget(of fmt.Stringer, facts ...fact) (err error) {
	for _, f := range facts {
		if u.has(f, of) {
			err = errors.Join(err, os.Remove(u.path(f, of)))
		}
	}
	return err
}
