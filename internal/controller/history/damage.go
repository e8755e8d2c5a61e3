package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/palisade-cloud/palisade/internal/node/settings"
)

func (s *Store) sealedNow() []span {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sealed
}

// rebuild indexes a sealed segment again from its records, unless that was done meanwhile, and returns it as it is now.
func (s *Store) rebuild(segment *span) (span, error) {
	s.rewriting.Lock()
	defer s.rewriting.Unlock()
	sealed := s.sealedNow()
	switch i := slices.IndexFunc(sealed, segment.same); {
	case i < 0:
		return span{}, ErrChanged
	case sealed[i].head != segment.head:
		return sealed[i], nil
	}
	return s.rewrite([]span{*segment}, segment)
}

// sealAgain gives a file a new index and trailer, if it has all the versions in its name.
// Only its trailer says what a thinned file lacks, so that is not mended.
func sealAgain(path string) (span, error) {
	var named span
	if _, err := fmt.Sscanf(filepath.Base(path), sealedName, &named.After, &named.Through); err != nil {
		return span{}, errDamaged
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return span{}, err
	}
	defer file.Close()
	w, err := readWriter(file, named.After)
	if err != nil || w.Through != named.Through || w.records == 0 { // only a record can say that it is old
		return span{}, cmp.Or(err, errDamaged)
	}
	// Every mark of a copied file has its last version. Only an index right after the records shows that they are all there.
	// That of an earlier format has fewer postings, so it may start with any of these.
	var firstPosting [8]byte
	if _, err := file.ReadAt(firstPosting[:], w.Frames); !slices.Contains(w.postings, binary.LittleEndian.Uint64(firstPosting[:])) {
		return span{}, cmp.Or(err, errDamaged)
	}
	return w.seal(filepath.Dir(path))
}

// rewrite replaces sealed segments with one that has those of their records that belong in want.
// It sets aside one that is damaged. The caller holds rewriting.
func (s *Store) rewrite(sources []span, want *span) (span, error) {
	var frames []io.Reader
	for _, source := range sources {
		file, err := s.openChecked(&source)
		if err != nil {
			return span{}, err
		}
		defer file.Close()
		frames = append(frames, source.frames(file))
	}
	made, err := s.copySegment(rewrittenName, bufio.NewReader(io.MultiReader(frames...)), want)
	// One that has taken its source's name has replaced it, even if the folder could not be synced.
	if err != nil && made.path(s.dir) != sources[0].path(s.dir) {
		return span{}, err
	}
	s.replace(sources, made)
	return made, nil
}

const rewrittenName = "rewritten.part"

// openChecked opens a sealed segment whose frames are sound, and sets aside one that is damaged.
func (s *Store) openChecked(segment *span) (*os.File, error) {
	file, err := os.Open(segment.path(s.dir))
	if err == nil {
		if err = checkFrames(segment.frames(file), segment.Frames); err == nil {
			return file, nil
		}
		_ = file.Close()
	}
	if !damaged(err) {
		return nil, err
	}
	s.mu.Lock()
	defer s.unlock()
	s.setAside(segment.path(s.dir), err)
	s.forget(segment)
	return nil, fmt.Errorf("%w: %w", ErrChanged, err)
}

func (s *Store) replace(sources []span, made ...span) {
	s.mu.Lock()
	defer s.unlock()
	for _, source := range sources {
		if source.path(s.dir) == made[0].path(s.dir) {
			s.forget(&source)
		} else {
			s.remove(&source)
		}
	}
	for _, segment := range made {
		s.insert(segment)
	}
}

// checkFiles makes gaps of the files that have been deleted, so that they are fetched again.
func (s *Store) checkFiles() {
	s.rewriting.Lock()
	defer s.rewriting.Unlock()
	s.mu.Lock()
	defer s.unlock()
	files, err := os.ReadDir(s.dir)
	if err != nil && !damaged(err) {
		return
	}
	there := map[string]bool{}
	for _, file := range files {
		there[filepath.Join(s.dir, file.Name())] = true
	}
	for _, segment := range s.sealed {
		if !there[segment.path(s.dir)] {
			s.setAside(segment.path(s.dir), os.ErrNotExist)
			s.forget(&segment)
		}
	}
	if s.open != nil && !there[s.open.file.Name()] {
		s.loseOpen(os.ErrNotExist)
	}
}

// blameOpen is for damage in a segment that was open. If it has been sealed since, the next reader finds that.
func (s *Store) blameOpen(w *writer, cause error) {
	s.mu.Lock()
	defer s.unlock()
	if s.open == w {
		s.loseOpen(cause)
	}
}

func (s *Store) loseOpen(cause error) {
	s.setAside(s.open.file.Name(), cause)
	s.open, _ = nil, s.open.file.Close()
}

// keepEnd copies what follows the last mark that can be read, before that is cut off. It may be a torn write, which the
// log makes again, or damage with good records after it, which may be nowhere else. If the copy fails, as on a
// full disk, the end stays where it is. The file then takes no more records, and gets a second name that outlasts it.
func (w *writer) keepEnd(log *slog.Logger) error {
	end, err := io.ReadAll(io.NewSectionReader(w.file, w.Frames, math.MaxUint32))
	if err != nil || len(bytes.TrimLeft(end, "\x00")) == 0 {
		return err
	}
	path := fmt.Sprintf("%s.from-%d.damaged", w.file.Name(), w.Frames)
	if err := settings.WriteFile(path, end); err != nil {
		w.spared, path = int64(len(end)), fmt.Sprintf("%s.sound-to-%d.damaged", w.file.Name(), w.Frames)
		if os.Link(w.file.Name(), path) != nil { // an earlier start has made it, or there is no room even for a name
			path = w.file.Name()
		}
	}
	log.Error("the end of a file of the history is torn or damaged; what the log lacks of it will be fetched again if another controller has it", "kept", path)
	return nil
}

// setAside takes a file out of use, so that its versions are fetched again.
func (s *Store) setAside(path string, cause error) {
	s.log.Error("a file of the history is damaged or gone; it will be fetched again if another controller has it", "file", path, "error", cause)
	_ = os.Rename(path, path+".damaged")
}
