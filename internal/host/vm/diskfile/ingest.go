// Package diskfile reads and writes the files that hold disks, none of which it trusts.
//
// Ingest turns a disk in any form that people bring into a plain qcow2 file. Check tells whether a qcow2 file is whole,
// and Flatten joins a disk and its image into one.
package diskfile

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"github.com/docker/go-units"
)

// MaxSize is the size of the largest disk.
const MaxSize = 2 << 40

// MaxLength is the length of the longest file that is taken for a disk of some size. It allows for any format's tables.
func MaxLength(size int64) int64 { return size + size/16 + 32<<20 }

// TooLargeError says that a file holds a disk that is over the limit.
type TooLargeError struct {
	// Size is zero if the file was given up on before its size was known.
	Size, Limit int64
}

func (e *TooLargeError) Error() string {
	limit := units.BytesSize(float64(e.Limit))
	if e.Size == 0 {
		return "the file unpacks to more than the limit of " + limit
	}
	return fmt.Sprintf("the file holds a disk of %s, which is over the limit of %s", units.BytesSize(float64(e.Size)), limit)
}

// A RefusedError says what is wrong with the content of a file, as opposed to a fault of the host or of the stream.
type RefusedError struct{ error }

func (e RefusedError) Unwrap() error { return e.error }

// Options say what Ingest may do.
type Options struct {
	// MaxSize is the limit on the size of the disk, as a guest would see it.
	MaxSize int64
	// Reserve is asked for room before more bytes are written. Its error ends the work.
	Reserve func(bytes int64) error
	// KeepQcow2 leaves a file that is qcow2 already as it is. That suits one that is only ever read.
	// Rewriting drops snapshots, and the shared clusters by which a write to one place could change another.
	KeepQcow2 bool
	// AnyRaw takes a file of no known format for a raw disk, even if it could not boot.
	AnyRaw bool
	// MustBoot refuses a disk, in any format, on which a BIOS would find nothing to run.
	MustBoot bool
	// LayerOn, if set, is the checksum of the image that the file lies on. The file must then be qcow2, and is left as it is.
	// Otherwise a file that Palisade made as a layer is refused, since it would read as other bytes than its guest wrote.
	LayerOn string
	// SuspectLayer is for a file that is said to be a whole disk, and may be a layer that nothing marks as one. It is held against the Images.
	SuspectLayer bool
	Images       []*os.File
}

// Ingested describes the disk that was in a stream.
type Ingested struct {
	Size int64
	// Unproved says that Options.SuspectLayer could not be ruled out.
	Unproved bool
}

// job is what the worker is told.
type job struct {
	Tool                        string
	User                        int
	MaxSize                     int64
	KeepQcow2, AnyRaw, MustBoot bool
	LayerOn                     string
	SuspectLayer                bool
	Images                      int
}

// A message comes from the worker. All but the last ask for room.
type message struct {
	Reserve int64 `json:",omitempty"`
	// Result is the scratch file that holds the disk.
	Result   int            `json:",omitempty"`
	Unproved bool           `json:",omitempty"`
	Refusal  string         `json:",omitempty"`
	TooLarge *TooLargeError `json:",omitempty"`
	Failure  string         `json:",omitempty"`
}

// Ingest reads a stream to its end, and stores the disk in it as a standalone qcow2 file at path.
// The file is synced, but its folder is not. After an error nothing is left, and only a crash leaves files beside path.
//
// The stream is unpacked, inspected and converted by a process that is confined as a guest's QEMU is, so the caller must be root.
// A read of from that blocks must end when ctx does.
func Ingest(ctx context.Context, from io.Reader, path string, o Options) (Ingested, error) {
	tool, err := exec.LookPath("qemu-img")
	if err != nil {
		return Ingested{}, err
	}
	user := nextUser()
	var scratch [2]*os.File
	for i := range scratch {
		file, err := os.CreateTemp(filepath.Dir(path), "ingest-")
		if err != nil {
			return Ingested{}, err
		}
		defer os.Remove(file.Name())
		defer file.Close()
		// qemu-img opens its files anew, through /proc.
		if err := file.Chown(user, user); err != nil {
			return Ingested{}, err
		}
		scratch[i] = file
	}
	j := job{tool, user, min(o.MaxSize, MaxSize), o.KeepQcow2 || o.LayerOn != "", o.AnyRaw, o.MustBoot, o.LayerOn, o.SuspectLayer, len(o.Images)}
	last, err := runWorker(ctx, j, from, scratch, o)
	switch {
	case err != nil:
		return Ingested{}, err
	case last.TooLarge != nil:
		return Ingested{}, RefusedError{last.TooLarge}
	case last.Refusal != "":
		return Ingested{}, RefusedError{errors.New(last.Refusal)}
	case last.Failure != "":
		return Ingested{}, errors.New(last.Failure)
	}
	// The worker has ended, but the file may have taken it over, so its word is not enough.
	result := scratch[last.Result&1]
	size, err := checkQcow2(result)
	if err != nil {
		return Ingested{}, RefusedError{err}
	}
	if size > o.MaxSize {
		return Ingested{}, RefusedError{&TooLargeError{size, o.MaxSize}}
	}
	if err := errors.Join(result.Chown(os.Getuid(), os.Getgid()), result.Chmod(0o600), result.Sync()); err != nil {
		return Ingested{}, err
	}
	return Ingested{size, last.Unproved}, os.Rename(result.Name(), path)
}

// maxTalk bounds what is read from the worker. It is ample for the requests for room of the largest disk.
const maxTalk = 64 << 20

// runWorker returns the worker's last message, once no process of the worker's is left.
func runWorker(ctx context.Context, j job, from io.Reader, scratch [2]*os.File, o Options) (last message, _ error) {
	// The kernel kills the worker when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	grants, grant, err := os.Pipe()
	if err != nil {
		return last, err
	}
	defer grants.Close()
	defer grant.Close()

	worker := confined(ctx, j)
	worker.ExtraFiles = append([]*os.File{scratchFD - 3: scratch[0], scratchFD - 2: scratch[1], grantsFD - 3: grants}, o.Images...)
	var crash firstBytes
	worker.Stderr = &crash
	// To the worker, a stream that fails only ends. So the failure overrules whatever the worker makes of it.
	worker.Stdin = failing{from, cancel}
	talk, err := worker.StdoutPipe()
	if err != nil {
		return last, err
	}
	if err := worker.Start(); err != nil {
		return last, fmt.Errorf("starting the process that unpacks disks: %w", err)
	}
	for messages := json.NewDecoder(io.LimitReader(talk, maxTalk)); ; {
		last = message{}
		if err := messages.Decode(&last); err != nil || last.Reserve <= 0 {
			break
		}
		if err := o.Reserve(last.Reserve); err != nil {
			cancel(err)
			break
		}
		_, _ = grant.Write([]byte{1}) // if the worker has died, the next read says so
	}
	err = worker.Wait()
	if ctx.Err() != nil {
		return last, context.Cause(ctx)
	}
	if err != nil {
		return last, fmt.Errorf("the process that unpacks disks failed: %w: %s", err, crash.line())
	}
	return last, nil
}

// failing reports the error of a stream.
type failing struct {
	io.Reader
	fail func(error)
}

func (f failing) Read(p []byte) (int, error) {
	n, err := f.Reader.Read(p)
	if err != nil && err != io.EOF { // Only the bare value is a clean end.
		f.fail(err)
	}
	return n, err
}

// firstBytes keeps the start of a program's complaints.
type firstBytes []byte

func (b *firstBytes) Write(p []byte) (int, error) {
	const kept = 500
	*b = append(*b, p[:min(len(p), kept-len(*b))]...)
	return len(p), nil
}

func (b firstBytes) line() string {
	line, _, _ := bytes.Cut(b, []byte("\n"))
	return string(line)
}
