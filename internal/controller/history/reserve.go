package history

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A file is thinned by a copy, and goes only once that is durable. So that this works on a full disk, a file holds room for one copy.
// The copy is written into its blocks. Where that fails, as it may on btrfs, they are freed for the next try.

const reserveName = "reserve"

// keepReserve takes no room that is scarce, which the log may need. The caller holds mu.
func (s *Store) keepReserve() {
	var size int64
	for i := range s.sealed {
		size = max(size, s.sealed[i].size())
	}
	size += size / 8 // the copy of a file in format030 may be the larger
	path := filepath.Join(s.dir, reserveName)
	var held unix.Stat_t
	if _ = unix.Stat(path, &held); 512*held.Blocks >= size {
		return
	}
	if free, err := s.freeBytes(); err != nil || free < 2*size {
		return
	}
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = unix.Fallocate(int(file.Fd()), 0, 0, size) // else next time
		_ = file.Close()
	}
}

// spendReserve has the next rewrite go into the reserve's blocks, since whatever filled the disk would take any that were freed.
// The caller holds rewriting.
func (s *Store) spendReserve() {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = os.Rename(filepath.Join(s.dir, reserveName), filepath.Join(s.dir, rewrittenName)) // there may be none
}

func (s *Store) freeBytes() (int64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(s.dir, &disk)
	return int64(disk.Bavail) * int64(disk.Bsize), err //nolint:unconvert // its type varies
}
