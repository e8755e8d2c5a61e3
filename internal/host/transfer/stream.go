package transfer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"net/http"
	"os"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// A file is copied in chunks. The receiver begins by listing the checksums of the chunks that it has from an earlier attempt,
// so it needs no journal, and whatever a power cut has left of them is either right or sent again. The sender answers with
// the file's length, a frame for each chunk that is not a hole, and a last frame.
//
// TLS keeps the stream from being tampered with. The checksums guard against the two hosts' own disks, and so need only be fast.
const (
	blockBytes  = 64 << 10
	chunkBlocks = 32
	chunkBytes  = chunkBlocks * blockBytes

	// writers is how many chunks the receiver has on their way to its disk and back. It bounds the dirty pages,
	// behind which the agent's own small writes would wait.
	writers = 6
	// heldChunks is how many either end has in its own memory: one that it fills, and one that it passes on.
	heldChunks = 2
)

// A frame describes a chunk, and is followed by those of its blocks that the receiver needs. The other blocks are zeros,
// unless the receiver has listed this very checksum for the chunk.
type frame struct {
	Chunk  uint32
	Blocks uint32 // a bit for each block that follows
	Sum    uint64
}

func (f frame) offset() int64 { return int64(f.Chunk) * chunkBytes }

const (
	lastFrame = math.MaxUint32
	// failedFrame takes the place of that if the sender cannot read its file. It has the errno for its Blocks.
	failedFrame = lastFrame - 1
)

func (f *frame) read(from io.Reader) error {
	if err := binary.Read(from, order, f); err != nil || f.Chunk != failedFrame {
		return err
	}
	return bulk.Refuse(http.StatusUnprocessableEntity, "its host cannot read the disk: %v", unix.Errno(f.Blocks))
}

var (
	order     = binary.BigEndian
	zeroBlock [blockBytes]byte
)

type chunk struct {
	frame
	data []byte // it has the full length, and is zeros past the file's end
}

func newChunks() chan *chunk {
	free := make(chan *chunk, heldChunks)
	for range heldChunks {
		free <- &chunk{data: make([]byte, chunkBytes)}
	}
	return free
}

// load reads the chunk from a file, and returns its checksum.
func (c *chunk) load(file *os.File) (uint64, error) {
	err := readPadded(file, c.data, c.offset())
	return xxhash.Sum64(c.data), err
}

// readPadded gives zeros for what lies past the file's end.
func readPadded(file *os.File, p []byte, at int64) error {
	n, err := file.ReadAt(p, at)
	clear(p[n:])
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// eachRun calls do for each run of the blocks that are in a set.
func (c *chunk) eachRun(blocks uint32, do func(run []byte, at int64) error) error {
	for blocks != 0 {
		first := bits.TrailingZeros32(blocks)
		end := first + bits.TrailingZeros32(^(blocks >> first))
		if err := do(c.data[first*blockBytes:end*blockBytes], c.offset()+int64(first)*blockBytes); err != nil {
			return err
		}
		blocks &^= 1<<end - 1
	}
	return nil
}

func (c *chunk) isIn(have []uint64) bool { return int(c.Chunk) < len(have) && have[c.Chunk] == c.Sum }

// send writes a file to a receiver that has some chunks. It writes the last frame only if confirm then passes.
func send(ctx context.Context, to io.Writer, file *os.File, have []uint64, confirm func() error) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := binary.Write(to, order, info.Size()); err != nil {
		return err
	}
	free, loaded := newChunks(), make(chan *chunk, heldChunks)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(loaded)
		return loadChunks(ctx, file, info.Size(), have, free, loaded)
	})
	group.Go(func() error {
		for c := range loaded {
			if err := binary.Write(to, order, c.frame); err != nil {
				return err
			}
			if err := c.eachRun(c.Blocks, func(run []byte, _ int64) error { _, err := to.Write(run); return err }); err != nil {
				return err
			}
			free <- c
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		if ofFile, ok := errors.AsType[*os.PathError](err); ok {
			errno, _ := errors.AsType[unix.Errno](ofFile)
			return errors.Join(err, binary.Write(to, order, frame{Chunk: failedFrame, Blocks: uint32(errno)}))
		}
		return err
	}
	if err := confirm(); err != nil {
		return err
	}
	return binary.Write(to, order, frame{Chunk: lastFrame})
}

// loadChunks fills free chunks with the parts of a file that the receiver must hear of, in order.
func loadChunks(ctx context.Context, file *os.File, length int64, have []uint64, free <-chan *chunk, loaded chan<- *chunk) error {
	for index := int64(0); ; index++ {
		// A hole must be sent where the receiver has something else.
		if index >= int64(len(have)) {
			at, err := file.Seek(index*chunkBytes, unix.SEEK_DATA)
			if errors.Is(err, unix.ENXIO) {
				return nil
			} else if err != nil {
				return err
			}
			index = at / chunkBytes
		}
		if index*chunkBytes >= length {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case c := <-free:
			if err := c.prepare(file, uint32(index), have); err != nil {
				return err
			}
			loaded <- c
		}
	}
}

// prepare loads a chunk, and works out which of its blocks to send.
func (c *chunk) prepare(file *os.File, index uint32, have []uint64) (err error) {
	c.frame = frame{Chunk: index}
	c.Sum, err = c.load(file)
	if err != nil || c.isIn(have) {
		return err
	}
	c.findBlocks()
	return nil
}

// findBlocks notes those that are not all zeros.
func (c *chunk) findBlocks() {
	for i := range chunkBlocks {
		if !bytes.Equal(c.data[i*blockBytes:][:blockBytes], zeroBlock[:]) {
			c.Blocks |= 1 << i
		}
	}
}

// A storeError is a fault of the receiver's own disk, which another attempt would not mend.
type storeError struct{ error }

func (e storeError) Unwrap() error { return e.error }

// A receiver writes one file.
type receiver struct {
	file *os.File
	have []uint64
	// compares says that it writes nothing, and fails with errDiffers unless the file is the sender's already.
	compares bool
	// progress is told how far into the file it has come.
	progress func(done, total int64)
}

// survey lists what an earlier attempt has left on the disk itself.
func (r *receiver) survey(ctx context.Context) error {
	info, err := r.file.Stat()
	if err != nil {
		return storeError{err}
	}
	if err := r.file.Sync(); err != nil {
		return storeError{err}
	}
	r.forget(0, 0)
	r.have = nil
	for c := (&chunk{data: make([]byte, chunkBytes)}); c.offset() < info.Size() && ctx.Err() == nil; c.Chunk++ {
		sum, err := c.load(r.file)
		if err != nil {
			return storeError{err}
		}
		r.forget(c.offset(), chunkBytes)
		r.have = append(r.have, sum)
	}
	return ctx.Err()
}

// forget drops a part of the file from the page cache, so that the next read of it is of the disk. A length of zero means the rest.
func (r *receiver) forget(offset, length int64) {
	_ = unix.Fadvise(int(r.file.Fd()), offset, length, unix.FADV_DONTNEED) // it fails only for a pipe
}

// receive returns once the file is whole, has been read back, and is synced. A read that blocks must end when ctx does.
func (r *receiver) receive(ctx context.Context, from io.Reader) error {
	var length int64
	if err := binary.Read(from, order, &length); err != nil {
		return err
	}
	if r.compares {
		return r.compare(from, length)
	}
	return r.take(ctx, length, func(c *chunk) error {
		if err := c.read(from); err != nil || c.Chunk == lastFrame {
			return err
		}
		if c.offset() >= length {
			return errors.New("the other host sent a chunk past the file's end")
		}
		return c.eachRun(c.Blocks, func(run []byte, _ int64) error { _, err := io.ReadFull(from, run); return err })
	})
}

var errDiffers = errors.New("the two hosts' files differ")

// compare relies on the sender's having a frame for each chunk that the receiver has listed.
func (r *receiver) compare(from io.Reader, length int64) error {
	if info, err := r.file.Stat(); err != nil || info.Size() != length {
		return errDiffers
	}
	for {
		var c chunk
		if err := c.read(from); err != nil || c.Chunk == lastFrame {
			return err
		}
		if !c.isIn(r.have) {
			return errDiffers
		}
		r.progress(min(c.offset()+chunkBytes, length), length)
	}
}

// take is receive for the chunks that next gives, up to the lastFrame.
func (r *receiver) take(ctx context.Context, length int64, next func(*chunk) error) error {
	// Reading ahead would fetch the chunks that other writers have yet to forget.
	_ = unix.Fadvise(int(r.file.Fd()), 0, 0, unix.FADV_RANDOM)
	free := newChunks()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + writers)
	group.Go(func() error {
		for {
			var c *chunk
			select {
			case <-ctx.Done():
				return ctx.Err()
			case c = <-free:
			}
			if err := next(c); err != nil || c.Chunk == lastFrame {
				return err
			}
			r.progress(min(c.offset()+chunkBytes, length), length)
			if c.isIn(r.have) {
				free <- c
				continue
			}
			group.Go(func() error {
				written, err := c.frame, r.write(c)
				free <- c
				if err == nil {
					err = r.readBack(written, length)
				}
				if err != nil {
					return storeError{err}
				}
				return nil
			})
		}
	})
	if err := group.Wait(); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	if err := errors.Join(r.file.Truncate(length), r.file.Sync()); err != nil {
		return storeError{err}
	}
	return nil
}

func (r *receiver) write(c *chunk) error {
	blocks := c.Blocks
	if int(c.Chunk) < len(r.have) {
		// The zeros must replace whatever an earlier attempt left there.
		_ = c.eachRun(^c.Blocks, func(run []byte, _ int64) error { clear(run); return nil })
		blocks = math.MaxUint32
	}
	return c.eachRun(blocks, func(run []byte, at int64) error {
		_, err := r.file.WriteAt(run, at)
		return err
	})
}

var blockBuffers = sync.Pool{New: func() any { return new([blockBytes]byte) }}

// readBack checks that the disk itself gives back a chunk that has been written.
func (r *receiver) readBack(f frame, length int64) error {
	start, end := f.offset(), f.offset()+chunkBytes
	if err := unix.SyncFileRange(int(r.file.Fd()), start, chunkBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err != nil {
		return err
	}
	r.forget(start, chunkBytes)
	defer r.forget(start, chunkBytes)
	// This has the disk read all the blocks at once. By default the kernel cuts a longer hint short.
	const longestHint = 128 << 10
	for at := start; at < end; at += longestHint {
		_ = unix.Fadvise(int(r.file.Fd()), at, longestHint, unix.FADV_WILLNEED)
	}
	sum, block := xxhash.New(), blockBuffers.Get().(*[blockBytes]byte)
	defer blockBuffers.Put(block)
	for at := start; at < end; at += blockBytes {
		if err := readPadded(r.file, block[:], at); err != nil {
			return err
		}
		_, _ = sum.Write(block[:]) // A hash never fails.
	}
	if sum.Sum64() != f.Sum {
		return fmt.Errorf("the bytes from %d to %d read back wrongly, so one of the hosts has a faulty disk or memory", start, min(end, length))
	}
	return nil
}
