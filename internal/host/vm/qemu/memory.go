package qemu

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/transfer"
)

// An emulated CPU can win a race with QEMU's log of written pages, and its later writes to that page are then not sent to the next QEMU.
// So the agents compare a guest's memory while it stands still, and mend what differs. See journal/decisions/lost-page.md.
// Under KVM the kernel keeps that log, and the comparison stays until a run there has shown it to be needless.

const (
	chunkBytes = 256 << 10
	// summers is how many goroutines read a guest's memory at once.
	summers = 8
)

type (
	memorySums  struct{ Sums []uint64 }
	staleChunks struct{ Chunks []int }
	freshChunk  struct{ Data []byte }
)

// guestMemory is where a QEMU process keeps its guest's memory.
type guestMemory struct {
	pid, bytes int
	start      uintptr
}

func (m guestMemory) chunks() int { return (m.bytes + chunkBytes - 1) / chunkBytes }

func (q *qmp) findMemory(pid int, h hardware) (guestMemory, error) {
	var said string
	if err := q.run("human-monitor-command", object{"command-line": "gpa2hva 0"}, &said); err != nil {
		return guestMemory{}, err
	}
	_, address, _ := strings.Cut(said, " is ")
	start, err := strconv.ParseUint(strings.TrimSpace(address), 0, 64)
	if err != nil {
		return guestMemory{}, fmt.Errorf("QEMU does not say where its guest's memory is: %q", said)
	}
	return guestMemory{pid: pid, bytes: h.MemoryBytes, start: uintptr(start)}, nil
}

// access reads or writes one chunk, by process_vm_readv or process_vm_writev. The last chunk is short, and is padded with zeros.
func (m guestMemory) access(call func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), chunk int, data *[chunkBytes]byte) error {
	if chunk < 0 || chunk >= m.chunks() {
		return errors.New("the other host names memory that its guest does not have")
	}
	theirs := unix.RemoteIovec{Base: m.start + uintptr(chunk)*chunkBytes, Len: min(chunkBytes, m.bytes-chunk*chunkBytes)}
	ours := unix.Iovec{Base: &data[0]}
	ours.SetLen(theirs.Len)
	clear(data[theirs.Len:])
	if n, err := call(m.pid, []unix.Iovec{ours}, []unix.RemoteIovec{theirs}, 0); n != theirs.Len {
		return fmt.Errorf("its guest's memory cannot be compared: %w", cmp.Or(err, io.ErrUnexpectedEOF))
	}
	return nil
}

func (m guestMemory) sums() ([]uint64, error) {
	sums := make([]uint64, m.chunks())
	var all errgroup.Group
	for first := range min(summers, len(sums)) {
		all.Go(func() (err error) {
			data := new([chunkBytes]byte)
			for chunk := first; chunk < len(sums) && err == nil; chunk += summers {
				err = m.access(unix.ProcessVMReadv, chunk, data)
				sums[chunk] = xxhash.Sum64(data[:])
			}
			return err
		})
	}
	return sums, all.Wait()
}

// differing takes the sums of two memories of one size.
func differing(these, those []uint64) (chunks []int) {
	for chunk, sum := range these {
		if sum != those[chunk] {
			chunks = append(chunks, chunk)
		}
	}
	return chunks
}

// offer is the source's side of the comparison.
func (m guestMemory) offer(link *transfer.Link) error {
	sums, err := m.sums()
	if err != nil {
		return err
	}
	var stale staleChunks
	if err := ask(link, memorySums{sums}, &stale); err != nil {
		return err
	}
	data := new([chunkBytes]byte)
	for _, chunk := range stale.Chunks {
		if err := m.access(unix.ProcessVMReadv, chunk, data); err != nil {
			return err
		}
		if err := link.Send(freshChunk{data[:]}); err != nil {
			return err
		}
	}
	return nil
}

// mend is the target's side, once its QEMU has taken all that the source's has sent.
func (m guestMemory) mend(link *transfer.Link) error {
	sums, err := m.sums()
	var source memorySums
	if err := cmp.Or(err, link.Receive(&source)); err != nil {
		return err
	}
	if len(source.Sums) != len(sums) {
		return errors.New("its guest's memory has another size at the target")
	}
	stale := staleChunks{differing(source.Sums, sums)}
	if err := link.Send(stale); err != nil {
		return err
	}
	for _, chunk := range stale.Chunks {
		var fresh freshChunk
		if err := link.Receive(&fresh); len(fresh.Data) != chunkBytes {
			return cmp.Or(err, io.ErrUnexpectedEOF)
		}
		if err := m.access(unix.ProcessVMWritev, chunk, (*[chunkBytes]byte)(fresh.Data)); err != nil {
			return err
		}
	}
	return nil
}
