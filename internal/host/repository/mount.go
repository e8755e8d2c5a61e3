package repository

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
)

// A mount is one file system at one repository's address. Nothing interrupts a call on a dead network file system, so its calls outlive their callers.
type mount struct {
	// calls bounds the workers and threads that it can hold.
	calls chan struct{}
	// writes has a pointer to the key of each object that is being written.
	writes sync.Map
}

var mounts sync.Map

// mountAt gives a file system that is mounted in a dead one's place a fresh start. It does not touch the folder, which may hang.
func mountAt(dir string) *mount {
	table, _ := procfs.GetMounts() // Without that, the address alone tells mounts apart.
	key, escaped := dir, strings.ReplaceAll(dir, " ", `\040`)+"/"
	for _, m := range table {
		if strings.HasPrefix(escaped, m.MountPoint+"/") {
			key += fmt.Sprint(" ", m.MountID)
		}
	}
	found, _ := mounts.LoadOrStore(key, &mount{calls: make(chan struct{}, 64)})
	return found.(*mount)
}

// abandonable returns once work has, or has taken too long. The work may go on, and its memory must not be used again.
func abandonable[T any](ctx context.Context, on *mount, work func() (T, error)) (none T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	select {
	case on.calls <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-on.calls }()
		var err error
		result, err = work()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// isWriting reports whether an object may yet arrive in a folder, or beneath it.
func (m *mount) isWriting(dir string) bool {
	for name := range m.writes.Range {
		if strings.HasPrefix(*name.(*string), dir+"/") {
			return true
		}
	}
	return false
}
