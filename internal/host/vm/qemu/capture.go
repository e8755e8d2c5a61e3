package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/transfer"
	"github.com/palisade-cloud/palisade/internal/host/vm/nbd"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// For a snapshot, QEMU holds an instant of a running guest's disk. A filter copies each cluster to a scratch file in the host's own
// store before the guest first overwrites it, and the agent reads the instant at its own pace. So the guest never waits for the
// repository or for the agent. If the scratch file cannot be written, QEMU gives up the instant, and not the guest's write.
//
//	device --> filterNode --> diskNode
//	              ^  `------> scratchNode
//	agent --> instantNode
const (
	filterNode, scratchNode, instantNode = "capture", "scratch", "instant"
	instantFile                          = "instant.sock"
)

var errNoScratch = errors.New("its host has no room to spare for what the guest overwrites while the snapshot is taken")

// SignBy implements driver.Disks.
func (d *Driver) SignBy(sign signing.Signer) { d.transfers.Repository.Sign = sign }

// Capture implements driver.Disks.
func (d *Driver) Capture(ctx context.Context, to vm.Repository, order vm.SnapshotOrder) (vm.Stored, error) {
	// The wait takes none of the host's turns at the repository.
	if disk, err := d.store.Find(order.Disk); err == nil {
		if g := d.find(disk.VM); g != nil && g.awaitLastBurstPaid(ctx) != nil {
			return vm.Stored{}, ctx.Err()
		}
	}
	return d.transfers.Capture(ctx, to, order, func(ctx context.Context, disk *store.Disk, read transfer.Reading) error {
		if g := d.find(disk.VM); g != nil && disk.Attached {
			return g.readInstant(ctx, disk, read)
		}
		return transfer.ReadStill(ctx, disk, read)
	})
}

// Sweep implements driver.Disks.
func (d *Driver) Sweep(ctx context.Context, work *vm.SnapshotWork, order vm.SnapshotOrder) error {
	return d.transfers.Sweep(ctx, work, order)
}

// Restore implements driver.Disks.
func (d *Driver) Restore(ctx context.Context, from vm.Repository, disk vm.DiskSpec) error {
	defer d.store.Stay()()
	return d.transfers.Restore(ctx, from, disk)
}

// instant is one that a guest's QEMU holds.
type instant struct {
	*nbd.Client
	conn    net.Conn
	scratch scratch
}

func (g *guest) readInstant(ctx context.Context, disk *store.Disk, read transfer.Reading) error {
	var held *instant
	var lives context.Context
	var served burst
	err := g.step(ctx, func() error {
		if !g.running() {
			return nil
		}
		held, lives, g.mayHoldInstant = new(instant), g.whileItRuns(), false
		served.limits = g.limits.Load()
		g.readTally(ctx, &served.from)
		return g.hold(ctx, held, disk.Bytes, g.driver.store.Spare())
	})
	if held == nil && err == nil {
		return transfer.ReadStill(ctx, disk, read)
	} else if held == nil {
		return err
	}
	if err == nil {
		err = g.readHeld(ctx, held, read)
	}
	held.close()
	_ = g.step(lives, func() error { // The guest's next check tries again, and a QEMU that has ended holds nothing.
		if err := lives.Err(); err != nil {
			return err
		}
		g.mayHoldInstant = true
		err := g.check(g.driver.ctx)
		g.readTally(lives, &served.to)
		g.lastBurst.Store(&served)
		return err
	})
	if err != nil && lives.Err() != nil {
		return vm.SignError(vm.BrokenOff)
	}
	return err
}

// readHeld gives the snapshot up if its scratch file takes room that is promised to disks.
func (g *guest) readHeld(ctx context.Context, held *instant, read transfer.Reading) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { held.conn.Close() })()
	checkRoom := func() {
		spare := g.driver.store.Spare()
		if spare < 0 && roomOf(held.scratch.stat()) > 0 {
			cancel(errNoScratch)
		}
		if err := held.scratch.allow(spare); err != nil {
			cancel(err)
		}
	}
	defer keepUp(ctx, checkRoom)()
	if err := read(ctx, held); err != nil {
		checkRoom()
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// filterCluster is the unit in which the filter copies.
const filterCluster = 64 << 10

// ReadData works around a fault of QEMU 7.2. If a request begins with clusters that the filter has copied, and goes on to one that it has not,
// QEMU answers for the first from the live disk. So each cluster is read by itself, and zeros count only where the scratch file has no data either.
func (i *instant) ReadData(p []byte, at int64) (bool, error) {
	zeros, err := i.SaysZeros(at, int64(len(p)))
	copied, seekErr := i.scratch.Seek(at, unix.SEEK_DATA)
	zeros = zeros && (errors.Is(seekErr, unix.ENXIO) || copied >= at+int64(len(p)))
	if err == nil && !zeros {
		err = i.Read(p, at, filterCluster)
	}
	if err == nil {
		err = i.Release(at)
	}
	if i.scratch.emptied() {
		return false, errNoScratch
	}
	if err != nil {
		return false, fmt.Errorf("QEMU could not read the disk, or keep what the guest overwrote: %w", transfer.Cause(err))
	}
	return !zeros, nil
}

func (i *instant) close() {
	if i.conn != nil {
		i.conn.Close()
	}
	i.scratch.close()
}

// hold fills in as much of an instant as it can.
func (g *guest) hold(ctx context.Context, i *instant, size, spare int64) (err error) {
	i.scratch, err = createScratch(g.path(scratchFile), size, spare)
	if err != nil {
		return err
	}
	listener, err := g.listen(instantFile)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer os.Remove(g.runPath(instantFile))
	err = g.converse(ctx, stallLimit, func(q *qmp) error { return q.holdInstant(i.scratch.File, listener) })
	if err != nil {
		return err
	}
	conn, err := dial(g.runPath(instantFile))
	if err != nil {
		return err
	}
	i.conn = conn
	i.Client, err = nbd.Open(conn, instantNode)
	if err == nil && i.Size() != size {
		return errors.New("QEMU gives the disk another size than its file does")
	}
	return err
}

func (q *qmp) holdInstant(scratch, listener *os.File) error {
	if err := q.releaseInstant(); err != nil {
		return err
	}
	q.do("add-fd", object{"fdset-id": scratchSet}, scratch)
	q.do("blockdev-add", object{"node-name": scratchNode, "driver": "file", "filename": fmt.Sprint("/dev/fdset/", scratchSet), "locking": "off", "discard": "unmap"})
	q.do("blockdev-add", object{
		"node-name": filterNode, "driver": "copy-before-write", "file": diskNode, "target": scratchNode, "on-cbw-error": "break-snapshot",
		"discard": "ignore", // The filter would give even unwritten clusters room in the scratch file first. A guest's discard is only a hint.
	})
	q.replug(diskNode, filterNode)
	q.do("blockdev-add", object{"node-name": instantNode, "driver": "snapshot-access", "file": filterNode, "discard": "unmap"})
	q.give(instantNode, listener)
	q.do("nbd-server-start", object{"addr": object{"type": "fd", "data": object{"str": instantNode}}})
	q.do("block-export-add", object{"type": "nbd", "id": instantNode, "node-name": instantNode, "writable": true}) // Only that lets the agent trim it.
	return nil
}

// scratchSet is above the numbers of the descriptors that QEMU inherits, which name its other sets.
const scratchSet = 1000

// replug gives the device that has one node another.
func (q *qmp) replug(from, to string) {
	for _, device := range q.blockDevices() {
		if device.Inserted.Name == from {
			q.do("qom-set", object{"path": device.Path, "property": "drive", "value": to})
		}
	}
}

type node struct {
	Name string `json:"node-name"`
}

func (q *qmp) nodes() (nodes []node) {
	q.failed = q.run("query-named-block-nodes", object{"flat": true}, &nodes)
	return nodes
}

// topNode is the one through which a new device must reach the disk.
func (q *qmp) topNode() string {
	if slices.Contains(q.nodes(), node{filterNode}) {
		return filterNode
	}
	return diskNode
}

// releaseInstant undoes however much of holdInstant this agent, or an earlier one, has done.
func (q *qmp) releaseInstant() error {
	nodes := q.nodes()
	if slices.Contains(nodes, node{instantNode}) {
		_ = q.run("nbd-server-stop", object{}, new(any)) // It may never have been started.
	}
	for _, name := range []string{instantNode, filterNode, scratchNode} {
		if slices.Contains(nodes, node{name}) {
			q.replug(name, diskNode)
			q.do("blockdev-del", object{"node-name": name})
		}
	}
	_ = q.run("remove-fd", object{"fdset-id": scratchSet}, new(any)) // QEMU may have dropped the set by itself.
	return q.failed
}

// dropInstant is part of a guest's check.
func (g *guest) dropInstant(ctx context.Context) {
	if g.mayHoldInstant {
		g.mayHoldInstant = g.converse(ctx, monitorTimeout, (*qmp).releaseInstant) != nil || discardScratch(g.path(scratchFile)) != nil
	}
}
