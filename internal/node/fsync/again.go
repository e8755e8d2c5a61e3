package fsync

import (
	"bytes"
	"os"

	"golang.org/x/sys/unix"
)

// stretch is a multiple of the largest unit that the page cache drops.
const stretch = 4 << 20

// A Mender syncs one file. It keeps the pages that it has dropped from the page cache until it has written them again.
type Mender struct{ dropped []page }

type page struct {
	at      int64
	content []byte
}

// Again makes all that a file reads as durable, even if an earlier sync of it has failed, in this process or another.
// Linux keeps the pages of a failed write-back and marks them clean, so a second sync alone succeeds and writes nothing.
// It reads the whole file twice, and writes only what the disk lacks, so a sound file needs no room. Nobody may write meanwhile.
func (m *Mender) Again(file *os.File) error {
	if err := m.PutBack(file); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	_ = file.Sync() // Its failure is what is mended here.
	cached, stored := make([]byte, stretch), make([]byte, stretch)
	for at := int64(0); at < info.Size(); at += stretch {
		n, _ := file.ReadAt(cached, at) // A bad sector is for the file's readers to find.
		if err := unix.Fadvise(int(file.Fd()), at, stretch, unix.FADV_DONTNEED); err != nil {
			return err
		}
		read, _ := file.ReadAt(stored[:n], at) // What cannot be read is written again.
		for from := 0; from < n; from += os.Getpagesize() {
			if to := min(from+os.Getpagesize(), n); to > read || !bytes.Equal(cached[from:to], stored[from:to]) {
				m.dropped = append(m.dropped, page{at + int64(from), cached[from:to]})
			}
		}
		if err := m.PutBack(file); err != nil {
			return err
		}
	}
	return file.Sync()
}

// PutBack writes the pages that a failed Again has left out of the file. It must succeed before anything else is written there.
func (m *Mender) PutBack(file *os.File) error {
	for ; len(m.dropped) > 0; m.dropped = m.dropped[1:] {
		if _, err := file.WriteAt(m.dropped[0].content, m.dropped[0].at); err != nil {
			return err
		}
	}
	m.dropped = nil
	return nil
}
