package portlog

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// blockSize is what a file takes at the least.
const blockSize = 4096

// Trim brings the log within its limits. It does that work once an hour, and whenever the log may have outgrown them.
func (l *Log) Trim(now policy.Time) error {
	slack := l.limits.Total / 16
	if now/hour == l.trimmedHour && l.grown < slack {
		return nil
	}
	l.trimmedHour, l.grown = now/hour, 0
	hours, err := l.hours()
	old := max(0, len(hours)-l.limits.Hours)
	for _, folder := range hours[:old] {
		_ = os.Remove(filepath.Join(folder, coveredFile)) // It goes first, so that half an hour's files never pass for all.
		err = errors.Join(err, os.RemoveAll(folder))
	}
	held := map[vm.Sender]int64{}
	err = errors.Join(err, eachFile(hours[old:], func(_ string, s vm.Sender, size int64) error {
		held[s] += size
		return nil
	}))
	excess := overShares(held, l.limits.Total-slack)
	if len(excess) == 0 {
		return err
	}
	return errors.Join(err, eachFile(hours[old:], func(folder string, s vm.Sender, size int64) error {
		if excess[s] <= 0 {
			return nil
		}
		excess[s] -= size
		// The file becomes its own mark, which takes no room on a full disk, and leaves no moment with neither.
		path := filepath.Join(folder, fileOf(s))
		delete(l.unsynced, path)
		return errors.Join(os.Rename(path, path+lostSuffix), os.Truncate(path+lostSuffix, 0))
	}))
}

// eachFile visits the VMs' files that hold anything.
func eachFile(folders []string, visit func(folder string, s vm.Sender, size int64) error) (err error) {
	for _, folder := range folders {
		entries, failed := os.ReadDir(folder)
		err = errors.Join(err, failed)
		for _, e := range entries {
			s, ok := senderOf(e.Name())
			if info, failed := e.Info(); ok && failed == nil && info.Size() > 0 {
				err = errors.Join(err, visit(folder, s, max(info.Size(), blockSize)))
			}
		}
	}
	return err
}

// overShares says how much VMs must give up. Tenants share the room evenly, and so do each one's VMs.
func overShares(held map[vm.Sender]int64, room int64) map[vm.Sender]int64 {
	sums, sizes := map[id.Tenant]int64{}, map[id.Tenant][]int64{}
	for s, size := range held {
		sums[s.Tenant] += size
		sizes[s.Tenant] = append(sizes[s.Tenant], size)
	}
	ofTenant, excess := evenShare(slices.Collect(maps.Values(sums)), room), map[vm.Sender]int64{}
	ofVM := map[id.Tenant]int64{}
	for t := range sizes {
		ofVM[t] = evenShare(sizes[t], ofTenant)
	}
	for s, size := range held {
		if size > ofVM[s.Tenant] {
			excess[s] = size - ofVM[s.Tenant]
		}
	}
	return excess
}

// evenShare is the most that any may keep, given that the small leave their rest to the large.
func evenShare(sizes []int64, room int64) int64 {
	slices.Sort(sizes)
	left := room
	for i, size := range sizes {
		if share := left / int64(len(sizes)-i); size > share {
			return share
		}
		left -= size
	}
	return room
}
