package resolver

import (
	"context"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// The names in use are saved so that they outlast an agent's death during an outage. Without the file they are only asked for again.
// It has the whole book and then its changes, a frame each, and any beginning of it is of use. It is never synced:
// the kernel outlives the agent, and a host that loses power needs the controllers anyway.

const (
	savedFormat = 2
	// savePatience is how long a name's first answer waits for a disk that is stuck.
	savePatience = 500 * time.Millisecond
	// The file is written anew once its changes outweigh the book by so many bytes.
	savedSlack = 256 << 10
)

type frame struct {
	Format int    `cbor:"1,keyasint"`
	Saved  []byte `cbor:"3,keyasint"`
	Sum    uint32 `cbor:"4,keyasint"`
}

func (s *Server) restore() error {
	data, err := os.ReadFile(s.File)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if saved, is := readFormat1(data); is {
		s.book.Restore(saved)
		return nil
	}
	for err == nil && len(data) > 0 {
		var f frame
		var saved names.Saved
		if data, err = cbor.UnmarshalFirst(data, &f); err != nil {
			return err
		}
		if f.Format != savedFormat || f.Sum != crc32.ChecksumIEEE(f.Saved) {
			return errors.New("it is damaged, or of a newer release")
		}
		if err = wire.Unmarshal(f.Saved, &saved); err == nil {
			s.book.Restore(saved)
		}
	}
	return err
}

// awaitSaved returns once the file has all that the book has now, or cannot be given it.
func (s *Server) awaitSaved() {
	var saved <-chan struct{}
	s.withBook(func() { saved = s.saved })
	raise(s.changes)
	select {
	case <-saved:
	case <-time.After(savePatience):
	}
}

// keepSaved saves once more when ctx ends.
func (s *Server) keepSaved(ctx context.Context) {
	const retry = time.Second
	room, failing := 0, false // room is for changes, in bytes
	for ended := false; !ended; {
		select {
		case <-s.changes:
		case <-ctx.Done():
			ended = true
		}
		var err error
		if room, err = s.save(room); err != nil {
			if !failing {
				s.Log.Warn("cannot save the names in use", "err", err)
			}
			_ = pause.For(ctx, retry) // The loop ends with ctx.
			raise(s.changes)
		}
		failing = err != nil
	}
}

// save appends the changes if there is room, and otherwise replaces the file. It returns the room that is left.
func (s *Server) save(room int) (int, error) {
	var saved names.Saved
	var done chan struct{}
	s.withBook(func() {
		done, s.saved = s.saved, make(chan struct{})
		if room > 0 {
			saved = s.book.SaveChanges()
		} else {
			saved = s.book.Save()
		}
	})
	defer close(done)
	if room > 0 && len(saved.Notes) == 0 {
		return room, nil
	}
	body := wire.Marshal(saved)
	data := wire.Marshal(frame{savedFormat, body, crc32.ChecksumIEEE(body)})
	write, left := appendTo, room-len(data)
	if room <= 0 {
		write, left = replace, len(data)+savedSlack
	}
	if err := write(s.File, data); err != nil {
		return 0, err
	}
	return left, nil
}

func appendTo(file string, data []byte) error {
	f, err := os.OpenFile(file, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

func replace(file string, data []byte) error {
	if err := os.WriteFile(file+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(file+".new", file)
}
