package drive

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	serverProgram = "palisade-test-drive"
	deviceFile    = "device"
	blockBytes    = 4096
	// These are the lines that a server prints.
	saysReady, saysStruck = "ready", "struck"
)

// A child serves the drive, since a process that is killed while it waits for its own FUSE server never ends.
// Its arguments are the medium's file and a mount point. Each line of its input is a Fault and a count, and it ends with that input.
func init() {
	if os.Args[0] != serverProgram {
		return
	}
	if err := serve(os.Args[1], os.Args[2]); err != nil {
		fmt.Println(err)
	}
	syscall.Exit(0)
}

func serve(medium, point string) error {
	file, err := os.OpenFile(medium, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	d, root := &device{medium: file, cache: map[int64][]byte{}}, new(fs.Inode)
	_, err = fs.Mount(point, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, AllowOther: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild(deviceFile, root.NewPersistentInode(ctx, d, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		return err
	}
	fmt.Println(saysReady)
	for orders := bufio.NewScanner(os.Stdin); orders.Scan(); {
		d.mu.Lock()
		_, err := fmt.Sscan(orders.Text(), &d.fault, &d.left)
		fmt.Println(saysReady) // No word of this fault may come first.
		d.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// device keeps writes in its cache until a flush puts them on the medium.
type device struct {
	fs.Inode
	mu     sync.Mutex
	medium *os.File
	cache  map[int64][]byte
	// The fault strikes when left, which counts writes and flushes, comes to zero.
	fault Fault
	left  int
}

func (d *device) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, mediumBytes
	return 0
}

func (d *device) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

// eachBlock visits the parts of a buffer that lie in one block each, with the same part of that block.
func (d *device) eachBlock(buffer []byte, at int64, visit func(part, stored []byte, start int64, block []byte)) syscall.Errno {
	for len(buffer) > 0 {
		start := at - at%blockBytes
		block := d.cache[start]
		if block == nil {
			block = make([]byte, blockBytes)
			if _, err := d.medium.ReadAt(block, start); err != nil {
				return syscall.EIO
			}
		}
		n := min(len(buffer), int(start+blockBytes-at))
		visit(buffer[:n], block[at-start:], start, block)
		buffer, at = buffer[n:], at+int64(n)
	}
	return 0
}

func (d *device) Read(_ context.Context, _ fs.FileHandle, into []byte, at int64) (fuse.ReadResult, syscall.Errno) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return fuse.ReadResultData(into), d.eachBlock(into, at, func(part, stored []byte, _ int64, _ []byte) { copy(part, stored) })
}

func (d *device) Write(_ context.Context, _ fs.FileHandle, data []byte, at int64) (uint32, syscall.Errno) {
	return uint32(len(data)), d.unlessStruck(func() syscall.Errno {
		return d.eachBlock(data, at, func(part, stored []byte, start int64, block []byte) {
			copy(stored, part)
			d.cache[start] = block
		})
	})
}

func (d *device) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	return d.unlessStruck(func() syscall.Errno {
		for at, block := range d.cache {
			if _, err := d.medium.WriteAt(block, at); err != nil {
				return syscall.EIO
			}
		}
		clear(d.cache)
		return 0
	})
}

func (d *device) unlessStruck(do func() syscall.Errno) syscall.Errno {
	d.mu.Lock()
	if d.left--; d.left == 0 {
		fmt.Println(saysStruck)
	}
	if d.fault == Hangs && d.left <= 0 {
		d.mu.Unlock()
		select {}
	}
	defer d.mu.Unlock()
	if d.fault == Fails && d.left <= 0 || d.fault == FailsOnce && d.left == 0 {
		return syscall.EIO
	}
	return do()
}
