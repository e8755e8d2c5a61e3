package usage

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// lacksEntry is the file of an archive that lists the periods whose sheets could not be read.
const lacksEntry = "lacks"

// Export writes the newest sheets that fit in so many bytes. It first copies any that it lacks, or finds damaged, from the others.
func (k *Keeper) Export(ctx context.Context, w io.Writer, room int64) error {
	found, _ := k.poll(ctx) // It makes do with those who answer.
	own := tile(found.own)
	lacking := slices.DeleteFunc(found.counted(), func(s sheet) bool { return len(holes(own, s.Period)) == 0 })
	return k.export(w, room, slices.Concat(own, lacking), func(one sheet) error { return k.obtain(ctx, census{holders: found.holders}, one) })
}

// Salvage is Export for a stopped controller's folder, in which it changes nothing.
func Salvage(dir string, w io.Writer, room int64) error {
	s := &Store{dir: dir}
	own, err := s.list()
	if err != nil {
		own = []sheet{{Period: Period{0, SecondOf(time.Now())}}} // The archive lacks it all.
	}
	return s.export(w, room, tile(own), func(sheet) error { return errDamaged })
}

func (s *Store) export(w io.Writer, room int64, sheets []sheet, mend func(sheet) error) error {
	slices.SortFunc(sheets, func(a, b sheet) int { return cmp.Compare(b.To, a.To) })
	archive := tar.NewWriter(w)
	add := func(name string, size int64, content io.Reader) error {
		if err := archive.WriteHeader(&tar.Header{Name: name, Size: size, Mode: 0o600}); err != nil {
			return err
		}
		_, err := io.Copy(archive, content)
		return err
	}
	var lacking []Period
	for _, one := range sheets {
		f, err := s.openSound(one)
		if err != nil && mend(one) == nil {
			f, err = s.openSound(one)
		}
		if err != nil {
			lacking = append(lacking, one.Period)
			continue
		}
		if room -= f.size; room >= 0 {
			err = add(one.name(), f.size, io.NewSectionReader(f, 0, f.size))
		}
		if f.Close(); err != nil {
			return err
		}
		if room < 0 {
			break
		}
	}
	list := wire.Marshal(gapsOf(nil, lacking, Period{0, math.MaxInt64}))
	return errors.Join(add(lacksEntry, int64(len(list)), bytes.NewReader(list)), archive.Close())
}

func (s *Store) openSound(one sheet) (*file, error) {
	opened, err := os.Open(s.path(one))
	if err != nil {
		return nil, err
	}
	f := readFile(one, opened)
	if err := f.verify(); err != nil {
		opened.Close()
		return nil, err
	}
	return f, nil
}

// LacksIn returns the periods that were recorded, and that an archive lacks though it had room for them.
func LacksIn(from io.Reader) (lacking []Period, _ error) {
	for archive := tar.NewReader(from); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		if header.Name == lacksEntry {
			list, err := io.ReadAll(archive)
			err = errors.Join(err, wire.Unmarshal(list, &lacking))
			return lacking, err
		}
	}
}

// Import adds what Export wrote.
func (s *Store) Import(from io.Reader) error {
	for archive := tar.NewReader(from); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		one, ok := parseSheet(header.Name)
		if !ok {
			continue
		}
		err = s.put(one, func(w io.Writer) error {
			_, err := io.Copy(w, archive)
			return err
		})
		if errors.Is(err, errDamaged) {
			s.log.Error("a part of the backup's usage is damaged, and stays a gap", "err", err)
		} else if err != nil {
			return err
		}
	}
}
