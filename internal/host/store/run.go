package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// runningFile is a second name of the layer while a guest runs on it, so that the file outlasts the loss of its first.
const runningFile = "running"

// A Run is the time for which one QEMU has a disk. Every copy that is taken meanwhile has the disk's own generation, so only
// the very files that QEMU has open are the disk. A Run keeps to those, whatever takes their place. One goroutine uses it at a time.
type Run struct {
	store *Store
	vm    id.VM
	// within is the store's folder that has the disk. It is nil if that was hidden when the Run was found.
	within os.FileInfo
	pulser
}

// pinned is a file or a folder that can be reached wherever it comes to be.
type pinned struct{ *os.File }

func pin(path string) (pinned, error) {
	file, err := os.OpenFile(path, unix.O_PATH, 0)
	return pinned{file}, err
}

func (p pinned) path() string { return fmt.Sprintf("/proc/self/fd/%d", p.Fd()) }

// in does not clean the path, which would resolve ".." by the text alone.
func (p pinned) in(name string) string { return p.path() + "/" + name }

// Hold begins to follow the disk in dir, which a VM's living QEMU has. End or Close must follow.
func (s *Store) Hold(of id.VM, dir string) (*Run, error) {
	folder, err := pin(dir)
	if err != nil {
		return nil, err
	}
	name := runningFile
	// Even a link that exists already would wait for a store that hangs.
	if missing(folder.in(name)) && os.Link(folder.in(LayerFile), folder.in(name)) != nil {
		name = LayerFile // The store has turned read-only.
	}
	layer, err := pin(folder.in(name))
	if err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	r := &Run{store: s, vm: of, pulser: s.newPulser(folder, layer)}
	if !r.isInHiddenStore() {
		r.within = s.folder()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runs[r] = true
	return r, nil
}

// isInHiddenStore tells that from a folder that was hidden alone, or moved out of its store.
func (r *Run) isInHiddenStore() bool {
	guests := GuestsDir(r.store.dir)
	place, _ := os.Readlink(r.folder.path()) // A descriptor always has its link.
	return filepath.Base(filepath.Dir(place)) == guestsDir && !sameFile(r.folder.in(".."), guests) && !sameFile(r.folder.path(), filepath.Join(guests, r.vm.String()))
}

// Disk reads the folder afresh. Its paths are good until the Run is closed.
func (r *Run) Disk() (*Disk, error) {
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	return r.read()
}

func (r *Run) read() (*Disk, error) {
	d, err := readFolder(r.folder.path(), r.vm, true)
	if d == nil && err == nil {
		return nil, ErrAbsent
	}
	return d, err
}

// End follows the guest's last write. It raises the disk's generation, which exposes the copies that were taken while the guest ran.
func (r *Run) End() error {
	defer r.Close()
	d, err := r.reclaimFolder()
	if err != nil {
		return err
	}
	// Only the very file that was held is raised, or an old copy could catch up with the log.
	if d.listed && r.verify(func(header) {}) && sameFile(r.layer.path(), d.Path(LayerFile)) {
		err = d.Advance()
	}
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	return errors.Join(err, r.store.ForgetRun(d))
}

func (r *Run) reclaimFolder() (*Disk, error) {
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	r.disownCopies()
	d, err := r.read()
	if err != nil || !d.isDisplaced() {
		return d, err
	}
	if err := r.store.putBack(d); err != nil {
		return nil, err
	}
	return r.read()
}

// Close leaves the guest running, for the next agent to Hold.
func (r *Run) Close() {
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	delete(r.store.runs, r)
	r.folder.Close()
	r.layer.Close()
	r.witness.Close()
}

// ForgetRun removes what is left of a disk's last Run, which a power cut may have ended.
func (s *Store) ForgetRun(d *Disk) error {
	if d.isDisplaced() {
		return errDisplaced
	}
	return errors.Join(os.RemoveAll(s.pulsePath(d.Disk)), os.RemoveAll(s.replacedPath(d.Disk)), os.RemoveAll(d.Path(runningFile)))
}
