package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/host/agent/core"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

const (
	savedName   = "agent.json"
	savedFormat = 1
)

type savedFile struct {
	Format int `json:"format"`
	core.Saved
}

type knownFile struct {
	Format int `json:"format"`
	known
}

// disk is what the agent keeps in files. No one waits for it under the core's lock.
type disk struct {
	// The lock is held over each write, and is taken before the core's.
	sync.Mutex
	due     chan struct{}
	known   known      // as its file has it
	saved   core.Saved // likewise
	failing bool
}

// load reads both files. The agent can do without either.
func (d *daemon) load() core.Saved {
	saved, err := load(d.Dir)
	if err != nil {
		d.Log.Warn("starting without the saved state", "err", err)
	}
	d.disk.saved = saved
	var f knownFile
	if err := settings.Read(d.ControllersFile, savedFormat, &f); err == nil {
		d.disk.known, saved.Controllers = f.known, f.Present
	} else if !errors.Is(err, fs.ErrNotExist) {
		d.Log.Warn("starting without the saved controllers", "err", err)
	} else if d.ControllersFile != "" && len(saved.Controllers) > 0 {
		d.disk.due <- struct{}{}
	}
	saved.Peers = core.LatestFirst(endpointsOf(d.disk.known.Peers), endpointsOf(d.Peers), core.FormerKept)
	d.known = d.disk.known.after(saved)
	return saved
}

func (d *daemon) Save(s core.Saved) {
	renamed := !slices.Equal(s.Controllers, d.known.Present)
	d.known = d.known.after(s)
	if renamed {
		select {
		case <-d.named:
		default:
		}
		d.named <- d.known
	}
	select {
	case d.disk.due <- struct{}{}:
	default:
	}
}

func (d *daemon) toSave() (core.Saved, known) {
	d.mu.Lock()
	defer d.mu.Unlock()
	saved := d.core.Saved
	saved.Peers = nil // known has them
	return saved, d.known
}

func (d *daemon) isNew(epoch id.Epoch) bool {
	saved, _ := d.toSave()
	return !slices.Contains(saved.Epochs, epoch)
}

// saveEpoch comes before the core enters one. The caller holds the disk's lock.
func (d *daemon) saveEpoch(epoch id.Epoch) error {
	saved, _ := d.toSave()
	if slices.Contains(saved.Epochs, epoch) {
		return nil
	}
	saved.Epochs = append(slices.Clone(saved.Epochs), epoch)
	if err := d.saveIfNew(saved); err != nil {
		return fmt.Errorf("saving the epoch: %w", err)
	}
	return nil
}

// saveIfNew needs the disk's lock.
func (d *daemon) saveIfNew(saved core.Saved) error {
	if reflect.DeepEqual(saved, d.disk.saved) {
		return nil
	}
	d.disk.saved = core.Saved{} // a write that fails may still have replaced the file
	if err := save(d.Dir, saved); err != nil {
		return err
	}
	d.disk.saved = saved
	return nil
}

// peersSpread is the time over which a fleet saves a new witness's address. All hosts learn of it at the same moment,
// and their syncs would hold up the log and each other's updates wherever they share storage.
const peersSpread = time.Minute

// mayWait reports that only the peers have changed, and that the file still names a recent witness.
func (d *daemon) mayWait() bool {
	d.disk.Lock()
	defer d.disk.Unlock()
	saved, known := d.toSave()
	recent := known.Peers[:min(len(known.Peers), rollout.PanelSize)]
	known.Peers = d.disk.known.Peers
	return known.equal(d.disk.known) && reflect.DeepEqual(saved, d.disk.saved) &&
		slices.ContainsFunc(recent, func(peer netip.AddrPort) bool { return slices.Contains(d.disk.known.Peers, peer) })
}

// keepSaved writes whatever is due, until the agent stops and nothing is. What it could not write stays due.
func (d *daemon) keepSaved() {
	var again <-chan time.Time
	for {
		select {
		case <-d.disk.due:
			if d.mayWait() {
				if again == nil {
					again = time.After(rand.N(peersSpread))
				}
				continue
			}
		case <-again:
		case <-d.transfers.ctx.Done():
			if len(d.disk.due) > 0 || again != nil {
				d.saveAll()
			}
			return
		}
		again = nil
		if !d.saveAll() {
			again = time.After(timing.WitnessRenew)
		}
	}
}

func (d *daemon) saveAll() (ok bool) {
	d.disk.Lock()
	defer d.disk.Unlock()
	saved, known := d.toSave()
	var err error
	if d.ControllersFile != "" && !known.equal(d.disk.known) {
		if err = settings.Write(d.ControllersFile, knownFile{savedFormat, known}); err == nil {
			d.disk.known = known
		}
	}
	if err = errors.Join(err, d.saveIfNew(saved)); err != nil && !d.disk.failing {
		d.Log.Warn("cannot save what the next agent starts from", "err", err)
	}
	d.disk.failing = err != nil
	return err == nil
}

// load returns nothing, with the reason, if the file cannot be used.
func load(dir string) (core.Saved, error) {
	b, err := os.ReadFile(filepath.Join(dir, savedName))
	if errors.Is(err, fs.ErrNotExist) {
		return core.Saved{}, nil
	}
	var f savedFile
	if err == nil {
		err = json.Unmarshal(b, &f)
	}
	if err == nil && f.Format != savedFormat {
		err = fmt.Errorf("it has format %d, and this release reads format %d", f.Format, savedFormat)
	}
	if err != nil {
		return core.Saved{}, err
	}
	return f.Saved, nil
}

func save(dir string, s core.Saved) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return errors.Join(settings.Write(filepath.Join(dir, savedName), savedFile{savedFormat, s}), fsync.Dir(filepath.Dir(dir)))
}
