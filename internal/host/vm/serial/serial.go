// Package serial reaches a guest's first serial port, through two files in the folder of its disk.
//
// QEMU appends the port's output to a log, and takes its input from a named pipe. A viewer only follows that log,
// so the guest never waits for one, and both files last through the guest's reboots and the agent's restarts.
package serial

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// LogFile holds the port's output. Only its last vm.MaxConsole bytes are sure to be there.
const LogFile = "console.log"

const (
	inputFile = "console.in"
	// lookEvery is short enough for an echo to seem immediate.
	lookEvery = 15 * time.Millisecond
	// inputPatience is how long a guest may take none of the input that waits for it.
	inputPatience = 30 * time.Second
)

// The errors of a Port that its user can mend.
var (
	ErrNeverStarted = errors.New("its guest has yet to start on its host")
	ErrNoInput      = errors.New("its guest has run since before Palisade 0.4.0, and takes input only once its host has renewed it")
	ErrNotReading   = fmt.Errorf("its guest took no input for %v", inputPatience)
)

// MakeInput returns QEMU's standard input. That is also open for writing, so that QEMU never reads its end.
func MakeInput(dir string) (*os.File, error) {
	path := filepath.Join(dir, inputFile)
	if err := unix.Mkfifo(path, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("making the console's input: %w", err)
	}
	return os.OpenFile(path, os.O_RDWR, 0)
}

// Port is one viewer's end. Read and Type may run beside each other, but neither beside Close.
type Port struct {
	log    *os.File
	offset int64
	// input is a bare descriptor, since no call on it may block.
	input int
}

// Open begins replay bytes before the end of the output so far.
func Open(dir string, replay int64) (*Port, error) {
	log, err := os.Open(filepath.Join(dir, LogFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNeverStarted
	} else if err != nil {
		return nil, err
	}
	p := &Port{log: log}
	size, err := log.Seek(0, io.SeekEnd)
	if err == nil {
		p.offset = size - min(size, replay, vm.MaxConsole)
		p.input, err = unix.Open(filepath.Join(dir, inputFile), unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = ErrNoInput
	}
	if err != nil {
		log.Close()
		return nil, err
	}
	return p, nil
}

// Read waits for output. A viewer that has fallen behind what the log keeps gets a line that says so, and then recent output.
func (p *Port) Read(ctx context.Context, buffer []byte) ([]byte, error) {
	for {
		n, err := p.log.ReadAt(buffer, p.offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		// The size is taken after the read, and so shows whether those bytes may have been trimmed.
		size, err := p.log.Seek(0, io.SeekEnd)
		if err != nil {
			return nil, err
		}
		if behind := size - p.offset; behind > vm.MaxConsole {
			skipped := behind - vm.MaxConsole/2
			p.offset += skipped
			return fmt.Appendf(nil, "\r\n[palisade: %d bytes of output were skipped]\r\n", skipped), nil
		}
		if n > 0 {
			p.offset += int64(n)
			return buffer[:n], nil
		}
		if err := pause.For(ctx, lookEvery); err != nil {
			return nil, err
		}
	}
}

// Type returns once the guest's port has taken all the keys.
func (p *Port) Type(ctx context.Context, keys []byte) error {
	left, takenAt := len(keys), time.Now()
	for ctx.Err() == nil {
		n, err := unix.Write(p.input, keys)
		if err != nil && !errors.Is(err, unix.EAGAIN) {
			return err
		}
		keys = keys[max(n, 0):]
		waiting, err := unix.IoctlGetInt(p.input, unix.TIOCINQ)
		waiting += len(keys)
		switch {
		case err != nil || waiting == 0:
			return err
		case waiting < left:
			left, takenAt = waiting, time.Now()
		case time.Since(takenAt) > inputPatience:
			return ErrNotReading
		}
		_ = pause.For(ctx, lookEvery/5) // The loop's condition sees an end.
	}
	return ctx.Err()
}

// Close takes back the input that the guest has yet to take, so that none reaches it after its session.
func (p *Port) Close() error {
	_, _ = unix.Read(p.input, make([]byte, 64<<10)) // A pipe holds no more, and an empty one fails the read.
	return errors.Join(unix.Close(p.input), p.log.Close())
}
