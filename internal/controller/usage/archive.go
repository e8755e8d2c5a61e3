package usage

import (
	"archive/tar"
	"errors"
	"io"
	"os"
	"slices"
)

// Export writes the newest sheets that fit in so many bytes. It leaves out any that are damaged, whose time is then a gap.
func (s *Store) Export(w io.Writer, room int64) error {
	own, err := s.list()
	if err != nil {
		s.log.Error("a backup lacks the usage", "err", err)
	}
	archive := tar.NewWriter(w)
	for _, one := range slices.Backward(tile(own)) {
		info, err := os.Stat(s.path(one))
		if err != nil {
			continue
		}
		room -= info.Size()
		if room < 0 {
			break
		}
		var unwritten error
		_ = s.reading([]sheet{one}, func(files []*file) error {
			if err := files[0].verify(); err != nil {
				return err
			}
			unwritten = archive.WriteHeader(&tar.Header{Name: one.name(), Size: info.Size(), Mode: 0o600})
			if unwritten == nil {
				_, unwritten = io.Copy(archive, io.NewSectionReader(files[0], 0, info.Size()))
			}
			return nil
		})
		if unwritten != nil {
			return unwritten
		}
	}
	return archive.Close()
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
		if err != nil {
			return err
		}
	}
}
