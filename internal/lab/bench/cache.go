package bench

import (
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// A cache keeps so many loads, each for so long. Their certificates and tokens last far longer.
const cachedLoads, cacheLife = 3, 24 * time.Hour

// loadedFile is written last, so a folder without it holds no load.
const loadedFile = "loaded"

// loaded is what the driver knows of a cluster whose tenants are made, and whose hosts have yet to start.
type loaded struct {
	Address netip.Addr
	Access  access.Access
	Hosts   []fleet.Identity
	Pools   []record.Prefix
	Tenants []TenantAccess
	Groups  []client.GroupID
	VMs     []client.VMID
	Addrs   []uint32 // of the VMs
}

// A cacheEntry is one load's folder. A run locks it throughout, since the controllers' addresses are part of the load.
type cacheEntry struct {
	dir  string
	lock *flock.Flock
	// found is nil if the load is yet to be made.
	found *loaded
}

// cacheKey covers the programs' bytes, and all that the load is made from. Runs that differ only in what follows share it.
func (r *run) cacheKey() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	for _, path := range slices.Compact([]string{r.Palisade, r.Lab, self}) {
		program, err := os.Open(path)
		if err != nil {
			return "", err
		}
		_, err = io.Copy(hash, program)
		if program.Close(); err != nil {
			return "", err
		}
	}
	first := *r.spec
	first.Name, first.About, first.Phases, first.Faults, first.ProbesPerS = "", "", nil, nil, 0
	first.Fleet.HostCores, first.Fleet.ControllerCores = 0, 0
	err = json.NewEncoder(hash).Encode([]any{first, r.spec.JobVMs(), r.cpusPerHost(), r.proxied(), r.Replicas, r.Address})
	return fmt.Sprintf("load-%x", hash.Sum(nil)[:16]), err
}

// openCache leaves r.cache nil if the run can use none.
func (r *run) openCache() error {
	if r.CacheDir == "" {
		return nil
	} else if r.Listener != nil || !r.loadsCold() {
		return errors.New("--cache is for a run on one machine with stubs or idle hosts; any other loads its tenants while the hosts run")
	}
	key, err := r.cacheKey()
	if err != nil {
		return err
	}
	entry := &cacheEntry{dir: filepath.Join(r.CacheDir, key), lock: flock.New(filepath.Join(r.CacheDir, key+".lock"))}
	if err := os.MkdirAll(r.CacheDir, 0o700); err != nil {
		return err
	}
	if locked, err := entry.lock.TryLock(); !locked {
		r.say("another run has the cached load, so this one makes its own")
		return err
	}
	r.cache = entry
	if time.Since(savedAt(entry.dir)) > cacheLife {
		return nil
	}
	file, err := os.Open(filepath.Join(entry.dir, loadedFile))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := gob.NewDecoder(file).Decode(&entry.found); err != nil {
		return fmt.Errorf("%s is damaged, so delete it: %w", entry.dir, err)
	}
	r.rig.Cached = true
	return nil
}

// cached is the load that the run begins from, or nil.
func (r *run) cached() *loaded {
	if r.cache == nil {
		return nil
	}
	return r.cache.found
}

// savedAt is zero for a folder that holds no load.
func savedAt(dir string) time.Time {
	info, err := os.Stat(filepath.Join(dir, loadedFile))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// saveLoad restarts the controllers, so this run measures the same as those that find its load.
func (r *run) saveLoad(ctx context.Context) error {
	off := r.conditions()
	for i := range r.keepers {
		off.Controllers[i] = fault.Condition{Down: true}
	}
	if err := errors.Join(tell(ctx, r.keepers, "Impose", off), os.RemoveAll(r.cache.dir), r.evict()); err != nil {
		return err
	}
	err := forEach(ctx, len(r.keepers), len(r.keepers), func(_ context.Context, i int) error {
		return copyFolder(filepath.Join(r.cache.dir, controllerName(i)), r.keepers[i].Dir)
	})
	if err != nil {
		return err
	}
	l := loaded{r.Address, r.access, r.hosts, r.pools, r.names.access, r.names.groups, r.names.vms, nil}
	for i := range r.world.VMs {
		l.Addrs = append(l.Addrs, r.world.VMs[i].Addr)
	}
	file, err := os.CreateTemp(r.cache.dir, "")
	if err != nil {
		return err
	}
	if err := errors.Join(gob.NewEncoder(file).Encode(l), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), filepath.Join(r.cache.dir, loadedFile)); err != nil {
		return err
	}
	return errors.Join(tell(ctx, r.keepers, "Impose", r.conditions()), r.awaitControllers(ctx))
}

// evict makes room for one more load. It spares those that are in use.
func (r *run) evict() error {
	dirs, err := fs.Glob(os.DirFS(r.CacheDir), "load-????????????????????????????????")
	for i := range dirs {
		dirs[i] = filepath.Join(r.CacheDir, dirs[i])
	}
	slices.SortFunc(dirs, func(a, b string) int { return savedAt(b).Compare(savedAt(a)) })
	for _, dir := range dirs[min(len(dirs), cachedLoads-1):] {
		lock := flock.New(dir + ".lock")
		if locked, _ := lock.TryLock(); locked { // one that cannot be locked is left
			err = errors.Join(err, os.RemoveAll(dir), lock.Unlock())
		}
	}
	return err
}

// restoreLoad stands in for the making of the tenants.
func (r *run) restoreLoad(l *loaded) {
	r.pools, r.names.groups, r.names.vms = l.Pools, l.Groups, l.VMs
	for i, addr := range l.Addrs {
		r.world.VMs[i].Addr = addr
	}
	for t, a := range l.Tenants {
		r.nameTenant(workload.TenantIx(t), a)
	}
}

// copyFolder leaves out sockets, and keeps all that it copies private.
func copyFolder(to, from string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(to, path), 0o700)
		case !entry.Type().IsRegular():
			return nil
		}
		source, err := os.Open(filepath.Join(from, path))
		if err != nil {
			return err
		}
		defer source.Close()
		target, err := os.OpenFile(filepath.Join(to, path), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(target, source)
		// Otherwise the kernel would write it out during the run, ahead of the controllers' logs.
		return errors.Join(err, target.Sync(), target.Close())
	})
}
