// Package portlog keeps, on a host's disk, which VM had which port of the host's NAT address.
//
// Each hour has a folder, with a file for each VM. A record is in every hour that it spans, so a search reads only the hours that it asks about.
// The log also says when it was being kept. Any other time is a gap, so a crash or a full disk needs no record of its own.
package portlog

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// Limits bound a Log.
type Limits struct {
	// Hours is how many are kept. They are counted and not dated, so a clock that jumps ahead deletes none.
	Hours int
	// VMHour is the bytes of one VM's hour, and Total those of all.
	VMHour, Total int64
}

// Standard are an agent's.
var Standard = Limits{Hours: 31 * 24, VMHour: 8 << 20, Total: 1 << 30}

const (
	hour       = policy.Time(time.Hour / time.Millisecond)
	hourLayout = "2006-01-02T15Z"

	coveredFile = "covered"
	// lostSuffix makes the name of an empty file, which says that some of a VM's hour is missing.
	lostSuffix = ".lost"
)

// Log is a folder of records. Search may run at any time, and the other methods one at a time.
type Log struct {
	dir    string
	limits Limits
	// unsynced has the files and folders that were written since the last Cover.
	unsynced map[string]bool
	// grown is the bytes written since the last trim, which was in trimmedHour.
	grown       int64
	trimmedHour policy.Time
}

// Open touches no file.
func Open(dir string, limits Limits) *Log {
	return &Log{dir: dir, limits: limits, unsynced: map[string]bool{}}
}

// folders lists those of the hours that a period touches.
func (l *Log) folders(p vm.Period) (paths []string) {
	for h := p.From / hour; h <= p.Until/hour; h++ {
		paths = append(paths, filepath.Join(l.dir, time.UnixMilli(int64(h*hour)).UTC().Format(hourLayout)))
	}
	return paths
}

// hours lists the folders that exist, oldest first.
func (l *Log) hours() (paths []string, _ error) {
	entries, err := os.ReadDir(l.dir)
	for _, e := range entries {
		if _, err := time.Parse(hourLayout, e.Name()); err == nil {
			paths = append(paths, filepath.Join(l.dir, e.Name()))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return paths, err
}

func fileOf(s vm.Sender) string { return s.Tenant.String() + "_" + s.VM.String() }

func senderOf(file string) (s vm.Sender, ok bool) {
	tenant, machine, _ := strings.Cut(strings.TrimSuffix(file, lostSuffix), "_")
	s.Tenant, _ = id.ParseTenant(tenant)
	s.VM, ok = id.ParseVM(machine)
	return s, ok
}

// Add logs flows of one VM.
func (l *Log) Add(s vm.Sender, uses []vm.PortUse) (err error) {
	byFolder := map[string][]byte{}
	for _, u := range uses {
		for _, folder := range l.folders(u.Period) {
			byFolder[folder] = record{u.Use, u.Period}.append(byFolder[folder])
		}
	}
	for folder, records := range byFolder {
		n, failed := l.write(folder, fileOf(s), records, l.limits.VMHour)
		if failed == nil && n < len(records) {
			failed = l.markLost(folder, s)
		}
		err = errors.Join(err, failed)
	}
	return err
}

// Lose notes that some flows of a VM in a period will never be added.
func (l *Log) Lose(s vm.Sender, p vm.Period) (err error) {
	for _, folder := range l.folders(p) {
		err = errors.Join(err, l.markLost(folder, s))
	}
	return err
}

func (l *Log) markLost(folder string, s vm.Sender) error {
	_, err := l.write(folder, fileOf(s)+lostSuffix, nil, 0)
	return err
}

func (l *Log) write(folder, file string, records []byte, limit int64) (int, error) {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return 0, err
	}
	path := filepath.Join(folder, file)
	if _, err := os.Stat(path); err != nil {
		l.unsynced[folder], l.unsynced[l.dir] = true, true
	}
	n, err := appendRecords(path, records, limit)
	l.unsynced[path] = true
	l.grown += int64(n)
	return n, err
}

func (l *Log) sync() (err error) {
	for path := range l.unsynced {
		err = errors.Join(err, fsync.Dir(path))
	}
	clear(l.unsynced)
	return err
}

// Cover says that all flows from an address in a period have been added or lost. Those reach the disk first.
func (l *Log) Cover(addr policy.Addr, p vm.Period) error {
	if err := l.sync(); err != nil {
		return err
	}
	covered := record{nat.Use{Public: policy.Endpoint{Addr: addr}}, p}.append(nil)
	for _, folder := range l.folders(p) {
		if _, err := l.write(folder, coveredFile, covered, math.MaxInt64); err != nil {
			return err
		}
	}
	return nil
}

// LastCovered is the end of the last period that was covered, or zero.
func (l *Log) LastCovered() (last policy.Time) {
	hours, _ := l.hours() // Notes are then only added twice.
	for _, folder := range slices.Backward(hours) {
		readRecords(filepath.Join(folder, coveredFile), func(r record) { last = max(last, r.Until) })
		if last != 0 {
			break
		}
	}
	return last
}
