package resolver

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/google/renameio/v2"

	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// The names in use are saved so that they outlast an agent's restart during an outage. Without the file they are only asked for again.

const (
	savedFormat = 1
	saveEvery   = 2 * time.Second
)

type savedFile struct {
	Format int         `cbor:"1,keyasint"`
	Names  names.Saved `cbor:"2,keyasint"`
}

func (s *Server) restore() {
	var saved savedFile
	data, err := os.ReadFile(s.File)
	if err == nil {
		err = wire.Unmarshal(data, &saved)
	}
	if err == nil && saved.Format == savedFormat {
		s.book.Restore(saved.Names)
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.Log.Warn("cannot read the names that were in use", "file", s.File, "format", saved.Format, "err", err)
	}
}

// keepSaved saves once more when ctx ends.
func (s *Server) keepSaved(ctx context.Context) {
	var written uint64
	for ended := false; !ended; {
		ended = pause.For(ctx, saveEvery) != nil
		saved, writes := s.savedSince(written)
		if saved == nil {
			continue
		}
		if err := renameio.WriteFile(s.File, wire.Marshal(saved), 0o600); err != nil {
			s.Log.Warn("cannot save the names in use", "err", err)
			continue
		}
		written = writes
	}
}

// savedSince returns nil if the book has not been written to since that count.
func (s *Server) savedSince(written uint64) (*savedFile, uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.book.Writes == written {
		return nil, written
	}
	return &savedFile{savedFormat, s.book.Save()}, s.book.Writes
}
