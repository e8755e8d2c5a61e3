package replay

import (
	"encoding/binary"
	"errors"
	"iter"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Kind is what a command does, as far as its cost goes.
type Kind uint8

// The kinds of work. Run is what a run of commands costs however few they are.
const (
	RuleEdit Kind = iota
	MemberEdit
	Create
	Delete
	Report
	Floor
	Run
	kinds
)

func (k Kind) String() string {
	return [kinds]string{"rule edit", "member edit", "create", "delete", "VM's report", "tenant's floor", "run"}[k]
}

// run is the commands that a replica is given at once.
type run struct {
	at time.Duration
	// counts has the changes of each kind, the VMs that are reported and the tenants that advance.
	counts   [kinds]int
	commands [][]byte
}

func (r *run) appendTo(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(r.at))
	for _, n := range r.counts {
		b = binary.AppendUvarint(b, uint64(n))
	}
	b = binary.AppendUvarint(b, uint64(len(r.commands)))
	for _, c := range r.commands {
		b = append(binary.AppendUvarint(b, uint64(len(c))), c...)
	}
	return b
}

// tape is a file of runs. It is mapped, so that it is no part of the heap that is measured.
type tape []byte

func openTape(path string) (tape, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_POPULATE)
}

func (t tape) close() { _ = unix.Munmap(t) }

var errTape = errors.New("the log is cut short")

// runs yields the same run each time, with new contents.
func (t tape) runs() iter.Seq2[*run, error] {
	return func(yield func(*run, error) bool) {
		rest, damaged := []byte(t), false
		number := func() int {
			n, size := binary.Uvarint(rest)
			rest, damaged = rest[max(size, 0):], damaged || size <= 0
			return int(n)
		}
		for r := new(run); len(rest) > 0; {
			r.at, r.commands = time.Duration(number()), r.commands[:0]
			for k := range r.counts {
				r.counts[k] = number()
			}
			for n := number(); n > 0 && !damaged; n-- {
				size := number()
				if damaged = damaged || size < 0 || size > len(rest); !damaged {
					r.commands, rest = append(r.commands, rest[:size]), rest[size:]
				}
			}
			if damaged {
				yield(nil, errTape)
				return
			}
			if !yield(r, nil) {
				return
			}
		}
	}
}
