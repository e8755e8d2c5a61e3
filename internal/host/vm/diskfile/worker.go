package diskfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"strings"
)

const workerName = "palisade-unpack"

// The descriptors that a worker inherits: two scratch files, the pipe on which room is granted, and any Options.Images.
const (
	scratchFD = 3
	grantsFD  = 5
	imagesFD  = 6
)

// Any program that has this package can be the worker, so no command, and no test, has to arrange for that.
func init() {
	if len(os.Args) != 2 || os.Args[0] != workerName {
		return
	}
	w := &worker{talk: json.NewEncoder(os.Stdout), grants: os.NewFile(grantsFD, "grants")}
	for i := range w.scratch {
		w.scratch[i] = os.NewFile(uintptr(scratchFD+i), "the unpacked file")
	}
	var last message
	if err := json.Unmarshal([]byte(os.Args[1]), &w.job); err != nil {
		last.Failure = err.Error()
	} else if err := restrict(w.job); err != nil {
		last.Failure = "confining the process that unpacks disks: " + err.Error()
	} else {
		last = w.outcome(w.run())
	}
	_ = w.talk.Encode(last) // nobody is left to tell if this fails
	os.Exit(0)
}

// A worker is the confined process that does the work of Ingest. Each step reads one scratch file and writes the other.
type worker struct {
	job
	talk    *json.Encoder
	grants  io.Reader
	scratch [2]*os.File
	current int // the scratch file that holds the disk
	// granted is the room that is not yet used.
	granted, used int64
	unproved      bool
}

func (w *worker) outcome(err error) message {
	tooLarge, _ := errors.AsType[*TooLargeError](err)
	_, ofHost := errors.AsType[*fs.PathError](err)
	switch {
	case err == nil:
		return message{Result: w.current, Unproved: w.unproved}
	case tooLarge != nil:
		return message{TooLarge: tooLarge}
	case ofHost:
		return message{Failure: err.Error()}
	}
	return message{Refusal: err.Error()}
}

// reserve asks for more than it needs, so that not every block waits for the agent. A small file still takes little room.
func (w *worker) reserve(n int64) error {
	if n > w.granted {
		more := max(n-w.granted, 1<<20, min(w.used/8, 64<<20))
		if err := w.talk.Encode(message{Reserve: more}); err != nil {
			return err
		}
		if _, err := io.ReadFull(w.grants, make([]byte, 1)); err != nil {
			return err
		}
		w.granted += more
	}
	w.granted, w.used = w.granted-n, w.used+n
	return nil
}

func (w *worker) input() *os.File  { return w.scratch[w.current] }
func (w *worker) output() *os.File { return w.scratch[1-w.current] }

// advance makes the output the next step's input.
func (w *worker) advance() error {
	w.current = 1 - w.current
	return w.output().Truncate(0)
}

func (w *worker) run() error {
	length, err := w.unpack()
	if err != nil {
		return err
	}
	form, err := identify(w.input(), length)
	if err != nil {
		return err
	}
	if err := checkLayer(w.input(), form, w.LayerOn); err != nil {
		return err
	}
	if err := w.inspect(form, length); err != nil {
		return err
	}
	if form == qcow2 && w.SuspectLayer {
		w.unproved, err = mayBeLayer(w.input())
	}
	if err == nil && w.unproved {
		err = checkLiesOnNone(w.input(), w.images())
	}
	if err == nil && (form != qcow2 || !w.KeepQcow2) {
		err = w.convert(form)
	}
	if err == nil && form != qcow2 && form != raw {
		err = checkHoldsPartitions(w.input())
	}
	if err != nil || !w.MustBoot {
		return err
	}
	return checkBoots(w.input())
}

func (w *worker) images() (files []*os.File) {
	for i := range w.Images {
		files = append(files, os.NewFile(uintptr(imagesFD+i), "an image"))
	}
	return files
}

// unpack returns the length of the innermost file.
func (w *worker) unpack() (int64, error) {
	u := unpacker{maxSize: w.MaxSize, reserve: w.reserve}
	if err := u.unpack(w.input(), os.Stdin); err != nil {
		return 0, err
	}
	for {
		length, errLength := w.input().Seek(0, io.SeekEnd)
		head, errHead := readAt(w.input(), 0, sectorBytes)
		if err := errors.Join(errLength, errHead); err != nil || !zipSignature.in(head) {
			return length, err
		}
		if err := u.unzip(w.output(), w.input(), length); err != nil {
			return 0, err
		}
		if err := w.advance(); err != nil {
			return 0, err
		}
	}
}

func (w *worker) inspect(form format, length int64) (err error) {
	size := length
	switch {
	case form == qcow2:
		size, err = checkQcow2(w.input())
	case form != raw:
		size, err = w.inspectForeign(form, length)
	case !w.AnyRaw:
		err = checkRaw(w.input(), length)
	}
	switch {
	case err != nil:
		return err
	case size > w.MaxSize:
		return &TooLargeError{size, w.MaxSize}
	case size == 0:
		return errors.New("the file holds a disk of no size")
	}
	return nil
}

// The names by which qemu-img knows its files.
const (
	inputPath  = "/proc/self/fd/3"
	outputPath = "/proc/self/fd/4"
)

// inspectForeign has qemu-img read the formats that this package does not. `info` opens no parent.
func (w *worker) inspectForeign(form format, length int64) (size int64, _ error) {
	var info struct {
		Size   int64  `json:"virtual-size"`
		Parent string `json:"backing-filename"`
	}
	err := w.tool(form, func(d *json.Decoder) error { return d.Decode(&info) }, "info", "--output=json", source(form))
	switch {
	case err != nil:
		return 0, err
	case info.Parent != "":
		return 0, errNamesFile
	case info.Size > w.MaxSize:
		return info.Size, nil
	}
	// QEMU reads zeros past the end of a file, so a cut would otherwise go unseen.
	return info.Size, w.tool(form, func(d *json.Decoder) error {
		if _, err := d.Token(); err != nil {
			return err
		}
		for d.More() {
			var extent struct {
				Length int64
				Offset *int64
			}
			if err := d.Decode(&extent); err != nil {
				return err
			}
			if extent.Offset != nil && *extent.Offset+extent.Length > length {
				return ErrCutShort
			}
		}
		return nil
	}, "map", "--output=json", source(form))
}

// source names the input so that QEMU follows no name in it, and guesses no size.
func source(form format) string {
	var option string
	switch form {
	case qcow2, vmdk:
		option = `"backing":null,`
	case vhd: // For a creator that it does not know, QEMU would go by the cylinders, heads and sectors, which are rounded down.
		option = `"force_size_calc":"current_size",`
	}
	return fmt.Sprintf(`json:{"driver":%q,%s"file":{"driver":"file","filename":%q}}`, form, option, inputPath)
}

func (w *worker) convert(form format) error {
	var measured struct{ Required int64 }
	if err := w.tool(form, func(d *json.Decoder) error { return d.Decode(&measured) }, "measure", "--output=json", "-O", "qcow2", source(form)); err != nil {
		return err
	}
	if err := w.reserve(measured.Required); err != nil {
		return err
	}
	if err := w.tool(form, func(*json.Decoder) error { return nil }, "convert", "-O", "qcow2", source(form), outputPath); err != nil {
		return err
	}
	return w.advance()
}

// tool runs qemu-img, and hands its output to read.
func (w *worker) tool(form format, read func(*json.Decoder) error, args ...string) error {
	cmd := exec.Command(w.Tool, args...)
	cmd.ExtraFiles = []*os.File{w.input(), w.output()}
	var complaint firstBytes
	cmd.Stderr = &complaint
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	readErr := read(json.NewDecoder(out))
	_, _ = io.Copy(io.Discard, out)
	if err := cmd.Wait(); err == nil {
		return readErr
	} else if len(complaint) == 0 {
		complaint = []byte(err.Error())
	}
	// qemu-img's last clause is the cause. Those before it name files that mean nothing to the caller.
	clauses := strings.Split(complaint.line(), ": ")
	cause := errors.New(clauses[len(clauses)-1])
	if strings.Contains(complaint.line(), "while writing") {
		return &fs.PathError{Op: "write", Path: "the converted file", Err: cause}
	}
	return fmt.Errorf("%w, damaged, or a kind of %s file that QEMU cannot read: %w", ErrCutShort, strings.ReplaceAll(string(form), "vpc", "vhd"), cause)
}
