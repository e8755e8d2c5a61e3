package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// A guest whose QEMU is of another edition is renewed: it is migrated into a successor on the same host, which has the same disk, tap and lock.
// No disk is copied and no flow ends. renew_queue.go says when, and renew_settle.go how a renewal ends, at whichever step.

// renewal is one attempt. It has the guest's turn throughout.
type renewal struct {
	*guest
	// spec has the guest's size and rescue as its QEMU has them, whatever the VM is to have from its next start.
	spec           vm.Spec
	disk           *store.Disk
	seen           hardware
	model          model
	old, successor *holder
	intent         renewalIntent
	lock           *os.File
	// held is what the end of this agent would close.
	held  []func() error
	relay sync.WaitGroup
}

var errGuestBusy = errors.New("it is busy with something else")

// renew leaves the guest running in its successor, or else in its old QEMU.
func (g *guest) renew(ctx context.Context, spec vm.Spec) error {
	r := &renewal{guest: g, spec: spec}
	err := inOrder(ctx, r.steps()...)
	r.letGo()
	g.throttledTo = vm.Limits{}
	// An agent that is stopped in the middle must not leave the guest standing still.
	err = errors.Join(err, g.settleRenewal(context.WithoutCancel(ctx)))
	if g.followProcess(); err == nil {
		_ = g.update(func(r *record) { r.Mirrored = false }) // At worst the next agent must search for the process.
	}
	return err
}

func (r *renewal) steps() []func(context.Context) error {
	return []func(context.Context) error{
		r.examine, r.findRoom, r.standStill, r.startSuccessor, r.runOn, r.checkSuccessor,
		r.beginCopy, r.awaitLastCopy, r.finishCopy, r.mendMemory, r.commit,
	}
}

func inOrder(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	return nil
}

func (r *renewal) letGo() {
	for _, release := range r.held {
		_ = release() // A lane may be closed already.
	}
	r.relay.Wait()
	if r.lock != nil {
		unlock(r.lock)
	}
	for _, qemu := range []*holder{r.old, r.successor} {
		if qemu != nil {
			qemu.close()
		}
	}
}

// askOld allows for a QEMU that does not answer while it flushes its disk, as it does whenever it stops the guest.
func (r *renewal) askOld(ctx context.Context, talk func(*qmp) error) error {
	return r.converse(ctx, startTimeout, talk)
}

func (r *renewal) askSuccessor(ctx context.Context, talk func(*qmp) error) error {
	return converseAt(ctx, r.runPath(successorFile), startTimeout, talk)
}

// examine learns what the guest has seen of its machine.
func (r *renewal) examine(ctx context.Context) (err error) {
	lock, err := r.lockRenewals()
	if err != nil {
		return err
	}
	r.lock = lock
	was := r.record.Load()
	if r.old = r.lockHolder(); r.old == nil || was.Phase != vm.Running || was.Stopping || was.Unplugged || was.unread ||
		r.driver.shuttingDown() || r.isRenewing() || r.findPlace(ctx) != placeHere {
		return errGuestBusy
	}
	err = r.askOld(ctx, func(q *qmp) (err error) {
		if r.readState(q) != stateRunning || slices.Contains(q.nodes(), node{scratchNode}) {
			return errGuestBusy
		}
		if r.spec.Rescue = nil; was.Rescue != 0 {
			r.spec.Rescue = &vm.Rescue{AttachAtBoot: q.hasOwnDisk()}
		}
		r.seen, err = q.readHardware()
		return err
	})
	if err != nil {
		return err
	}
	size := vm.Size{CPUs: uint32(r.seen.CPUs), MemoryMB: uint32(r.seen.MemoryBytes >> 20)}
	if !machineName.MatchString(r.seen.Machine) || size != cmp.Or(was.Size, size) {
		return errors.New("its QEMU describes a machine that it was not given")
	}
	r.spec.CPUs, r.spec.MemoryMB = size.CPUs, size.MemoryMB
	r.model = model{machine: r.seen.Machine, cpu: fullestCPU, accel: r.driver.accel, layer: store.LayerFile, incoming: true}
	if r.seen.Emulated {
		r.model.accel = emulation
	}
	r.model.accel.oddKiB = r.seen.MemoryBytes >> 10 % 1024
	return r.checkDisk(ctx)
}

// checkDisk also keeps syncing what an older QEMU leaves in the host's cache, for which the guest would otherwise stand still.
func (r *renewal) checkDisk(ctx context.Context) (err error) {
	if r.disk, err = r.driver.store.Attached(r.id); err != nil {
		return err
	}
	layers := []string{r.disk.Path(store.LayerFile)}
	if r.spec.Rescue != nil {
		layers = append(layers, r.disk.RescuePath(store.LayerFile))
	}
	for _, layer := range layers {
		if !r.old.hasOpen(layer) {
			return errors.New("its store has another file in the place of the one that it runs on")
		}
		file, err := os.Open(layer)
		if err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return errors.Join(err, file.Close())
		}
		stopSyncing := keepUp(ctx, func() { _ = file.Sync() }) // QEMU's own flush meets the same error, and fails the migration.
		r.held = append(r.held, func() error { stopSyncing(); return file.Close() })
	}
	return nil
}

// findRoom deals with a host that cannot hold the guest's memory twice. The successor then keeps that in a file of the store, which the
// kernel can write out. Such a QEMU is of the interimEdition, so it is renewed in turn, into the memory that the old one has given back.
func (r *renewal) findRoom(context.Context) error {
	process, err := procfs.NewProc(r.old.pid)
	if err != nil || r.old.edition() == interimEdition {
		return err
	}
	status, err := process.NewStatus()
	if err != nil {
		return err
	}
	available, err := r.driver.availableMemory()
	if err != nil {
		return err
	}
	overhead := uint64(vm.OverheadMiB(int(r.spec.CPUs), int(r.spec.MemoryMB))) << 20
	switch need := status.RssAnon + status.VmSwap + overhead; {
	case available >= need:
	case available >= overhead && r.driver.store.Spare() >= int64(r.seen.MemoryBytes):
		r.model.memoryInFile = true
	default:
		return fmt.Errorf("that takes %d MiB of free memory, or %d MiB and as much spare room in the store as the guest has memory", need>>20, overhead>>20)
	}
	return nil
}

func availableMemory() (bytes uint64, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	memory, err := proc.Meminfo()
	return *cmp.Or(memory.MemAvailableBytes, new(uint64)), err
}

// standStill stops the guest for as long as its successor takes to start. Any QEMU that starts sets the length of the tap's header
// afresh, which would garble the guest's packets. They wait in the tap meanwhile, and the guest cannot choose another length.
func (r *renewal) standStill(ctx context.Context) (err error) {
	// The trimmer of 0.5.0 writes to the layer, through the cache that the successor passes by.
	if err := cmp.Or(r.endTrimmer(), r.keepTrimmer()); err != nil {
		return err
	}
	listener, err := r.listen(successorFile)
	if err != nil {
		return err
	}
	r.intent.Old = r.old.monitorSocket()
	if err := errors.Join(listener.Close(), r.noteRenewal(r.intent)); err != nil {
		return err
	}
	if err := r.askOld(ctx, func(q *qmp) error { q.do("stop", object{}); return nil }); err != nil {
		return err
	}
	r.intent.TapHeader, err = r.old.tapHeader()
	return err
}

func (r *renewal) startSuccessor(ctx context.Context) error {
	pid, err := r.launch(r.spec, r.disk, r.model, r.inherit)
	if err != nil {
		return err
	}
	driver.Sacrifice(pid) // The guest loses nothing with it yet.
	// QEMU takes commands only once it has made its devices.
	if err := r.askSuccessor(ctx, func(*qmp) error { return nil }); err != nil {
		return fmt.Errorf("the new QEMU did not start: %s", r.lastError(err))
	}
	if r.successor = findMonitor(r.intent.Successor); r.successor == nil {
		return errors.New("the new QEMU has ended")
	}
	return nil
}

// checkSuccessor replaces one that offers more than the guest has seen.
func (r *renewal) checkSuccessor(ctx context.Context) error {
	var here hardware
	read := func(ctx context.Context) error {
		return r.askSuccessor(ctx, func(q *qmp) (err error) {
			here, err = q.readHardware()
			return err
		})
	}
	err := read(ctx)
	if err == nil && r.model.hideBeyond(here, r.seen) {
		r.successor.close()
		r.successor = nil
		end := func(ctx context.Context) error { return r.endSuccessor(ctx, r.intent) }
		err = inOrder(ctx, end, r.standStill, r.startSuccessor, r.runOn, read)
	}
	if err == nil && here.checkCanRun(r.seen) != nil {
		return errors.New("a new QEMU would show it another processor or other devices")
	}
	return err
}

// inherit gives the successor one of its descriptors. It shares the tap and the lock, so those last while either QEMU does.
func (r *renewal) inherit(fd int) (*os.File, error) {
	if fd != monitorFD {
		return r.old.borrow(fd)
	}
	// The name must never be missing, so the socket is made under another.
	listener, err := r.listen(successorFile + ".new")
	if err != nil {
		return nil, err
	}
	r.intent.Successor, err = os.Readlink(fmt.Sprint("/proc/self/fd/", listener.Fd()))
	if err := cmp.Or(err, r.noteRenewal(r.intent)); err != nil {
		return listener, err
	}
	return listener, os.Rename(r.runPath(successorFile+".new"), r.runPath(successorFile))
}

func (r *renewal) runOn(ctx context.Context) error {
	if err := r.old.setTapHeader(r.intent.TapHeader); err != nil {
		return err
	}
	r.intent.TapHeader = 0
	if err := r.noteRenewal(r.intent); err != nil {
		return err
	}
	_, _, err := r.steer(ctx, stallLimit, placeHere)
	return err
}

// beginCopy passes the memory through the agent. So the agent's end breaks the copy off, and the old QEMU goes on by itself.
func (r *renewal) beginCopy(ctx context.Context) error {
	from, sent, err := socketPair()
	if err != nil {
		return err
	}
	r.held = append(r.held, from.Close, sent.Close)
	to, taken, err := socketPair()
	if err != nil {
		return err
	}
	r.held = append(r.held, to.Close, taken.Close)
	r.relay.Go(func() {
		_, _ = io.Copy(to, from) // The QEMUs notice a stream that is cut short.
		_ = errors.Join(to.Close(), from.Close())
	})
	err = r.askSuccessor(ctx, func(q *qmp) error {
		q.give(memoryLane, taken)
		q.takeMemory()
		return r.throttle(q)
	})
	if err != nil {
		return err
	}
	return r.askOld(ctx, func(q *qmp) error {
		q.give(memoryLane, sent)
		q.sendMemory()
		return nil
	})
}

// awaitLastCopy stops a guest that is too busy to be copied as it runs, since no later attempt would fare better.
func (r *renewal) awaitLastCopy(ctx context.Context) error {
	await := func() error { return r.awaitSwitchover(ctx, r.askOld, func(bulk.Progress) {}) }
	if err := await(); !errors.Is(err, errTooBusy) {
		return err
	}
	if err := r.askOld(ctx, func(q *qmp) error { q.do("stop", object{}); return nil }); err != nil {
		return err
	}
	return asker(r.askOld).await(ctx, func(q *qmp) (bool, error) {
		m, err := q.migration()
		return m.Status == preSwitchover, err
	})
}

func (r *renewal) finishCopy(ctx context.Context) error {
	if err := r.askOld(ctx, func(q *qmp) error { q.sendLastMemory(); return nil }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, pauseLimitFor(r.seen))
	defer cancel()
	if err := asker(r.askOld).await(ctx, (*qmp).hasMigrated); err != nil {
		return err
	}
	if err := asker(r.askSuccessor).await(ctx, (*qmp).hasMigrated); err != nil {
		return fmt.Errorf("the new QEMU did not take it: %s", r.lastError(err))
	}
	return nil
}

func (r *renewal) mendMemory(ctx context.Context) error {
	var old, successor guestMemory
	var oldSums, successorSums []uint64
	var both errgroup.Group
	read := func(ask asker, qemu *holder, memory *guestMemory, sums *[]uint64) {
		both.Go(func() error {
			err := ask(ctx, func(q *qmp) (err error) {
				*memory, err = q.findMemory(qemu.pid, r.seen)
				return err
			})
			if err == nil {
				*sums, err = memory.sums()
			}
			return err
		})
	}
	read(r.askOld, r.old, &old, &oldSums)
	read(r.askSuccessor, r.successor, &successor, &successorSums)
	if err := both.Wait(); err != nil {
		return err
	}
	data := new([chunkBytes]byte)
	for _, chunk := range differing(oldSums, successorSums) {
		if err := old.access(unix.ProcessVMReadv, chunk, data); err != nil {
			return err
		}
		if err := successor.access(unix.ProcessVMWritev, chunk, data); err != nil {
			return err
		}
	}
	return nil
}

// commit is the point of no return.
func (r *renewal) commit(context.Context) error {
	return os.Rename(r.runPath(successorFile), r.runPath(monitorFile))
}

// createMemoryFile makes a file with no name, so it ends with its QEMU. That opens it anew, as the guest's user.
func (g *guest) createMemoryFile(bytes int) (*os.File, error) {
	file, err := os.OpenFile(g.dir, os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, err
	}
	uid := int(g.record.Load().UID)
	return file, errors.Join(file.Chown(uid, uid), unix.Fallocate(int(file.Fd()), 0, 0, int64(bytes)))
}
