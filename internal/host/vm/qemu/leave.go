package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/transfer"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// HandOver implements driver.Disks.
func (d *Driver) HandOver(ctx context.Context, spec vm.DiskSpec) error {
	link, err := d.transfers.Offer(ctx, spec.Departure.Offer)
	if err != nil {
		return err
	}
	l := &leaving{guest: d.guest(spec.VM), link: link, spec: spec}
	defer context.AfterFunc(ctx, func() { link.Break(l.explain(errors.New("its source has broken the move off"))) })()
	err = link.End(l.explain(l.run(link.Context())))
	return errors.Join(err, l.step(d.ctx, func() error {
		l.offer = nil
		if !l.running() {
			return nil
		}
		l.unsettled = true
		return l.check(d.ctx)
	}))
}

// leaving is one attempt to hand a guest over.
type leaving struct {
	*guest
	link     *transfer.Link
	spec     vm.DiskSpec
	flows    flow.Replica
	hardware hardware
	memory   guestMemory
}

func (l *leaving) run(ctx context.Context) error {
	disk, err := l.driver.store.Find(l.spec.ID)
	if err != nil {
		return err
	}
	if disk.Damage != "" {
		return errors.New("its disk is unusable: " + disk.Damage)
	}
	if err := l.introduce(ctx, disk); err != nil {
		return err
	}
	if err := l.mirrorDisk(ctx); err != nil {
		return err
	}
	stopFlows := keepUp(ctx, func() {
		if err := l.sendFlows(false); err != nil {
			l.link.Break(err)
		}
	})
	defer stopFlows()
	if err := l.copyMemory(ctx); err != nil {
		return err
	}

	paused, longest := time.Now(), pauseLimitFor(l.hardware)
	limit := time.AfterFunc(longest, func() { l.link.Break(fmt.Errorf("its guest stood still for %v, and goes on where it was", longest)) })
	defer limit.Stop()
	stopFlows()
	if err := l.sendRest(ctx); err != nil {
		return err
	}
	if err := l.giveUp(ctx); err != nil {
		return err
	}
	l.log.Info("a guest has been handed to another host", "stood_still", time.Since(paused))
	return nil
}

// explain puts a failure's cause in place of its symptom.
func (l *leaving) explain(err error) error {
	switch {
	case err == nil:
	case l.writesFail.Load():
		return errors.New("its guest is paused, since " + vm.WritesFail.String())
	case l.paused.Load():
		return errors.New("its guest is paused, since " + vm.NoRoom.String())
	case l.driver.shuttingDown():
		return driver.ErrHostShutdown
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errors.New("its QEMU does not answer")
	}
	return err
}

func (l *leaving) introduce(ctx context.Context, disk *store.Disk) error {
	seed, err := os.ReadFile(disk.Path(seedFile))
	if err != nil {
		return err
	}
	var about outline
	err = l.talk(ctx, func(q *qmp) (err error) {
		l.forgetHalt()
		_ = l.update(func(r *record) { r.Mirrored = true }) // A full store must not keep a guest from leaving.
		l.offer, about = l.link, l.record.Load().outline(time.Now())
		about.DiskBytes, about.Image, about.Seed = disk.Bytes, disk.Image(), seed
		if l.hardware, err = q.readHardware(); err != nil {
			return err
		}
		about.Hardware = l.hardware
		l.memory, err = q.findMemory(l.record.Load().PID, l.hardware)
		return err
	})
	if err != nil {
		return err
	}
	return ask(l.link, about, new(ready))
}

func ask(link *transfer.Link, message, answer any) error {
	if err := link.Send(message); err != nil {
		return err
	}
	return link.Receive(answer)
}

// mirrorDisk returns once the target has all of the disk. From then on each of the guest's writes waits for the target, so it stays so.
func (l *leaving) mirrorDisk(ctx context.Context) error {
	if err := asker(l.talk).readTables(ctx); err != nil {
		return err
	}
	err := l.talk(ctx, func(q *qmp) error {
		q.giveLane("disk", l.link, transfer.DiskLane)
		q.do("blockdev-add", object{"driver": "nbd", "node-name": targetNode, "server": object{"type": "fd", "str": "disk"}, "export": diskNode, "discard": "unmap"})
		q.startMirror(writeBlocking)
		return nil
	})
	if err != nil {
		return err
	}
	stall := watchStall()
	return l.await(ctx, func(q *qmp) (bool, error) {
		j, err := q.mirror()
		l.link.Progressed(bulk.Progress{Done: j.Done, Total: j.Total})
		return j.Status == "ready", cmp.Or(err, j.failure(), stall(j.Done))
	})
}

// copyMemory returns once QEMU has stopped the guest, with little memory left to send.
func (l *leaving) copyMemory(ctx context.Context) error {
	err := l.talk(ctx, func(q *qmp) error {
		q.giveLane(memoryLane, l.link, transfer.MemoryLane)
		q.sendMemory()
		return nil
	})
	if err != nil {
		return err
	}
	return l.awaitSwitchover(ctx, l.talk, l.link.Progressed)
}

// sendRest returns once the target has all of the guest, and has synced its disk.
func (l *leaving) sendRest(ctx context.Context) error {
	if err := l.driver.cfg.Network.StandBy(l.id, true); err != nil {
		return err
	}
	told := make(chan error)
	go func() { told <- l.tellLast() }()
	err := l.finishCopies(ctx)
	if err != nil {
		l.link.Break(transfer.Cause(l.explain(err))) // The guest would otherwise stand still while tellLast waits for the target in vain.
	}
	if err := cmp.Or(err, <-told); err != nil {
		return err
	}
	return l.link.Receive(new(synced))
}

// tellLast sends what QEMU does not.
func (l *leaving) tellLast() error {
	if err := l.sendFlows(true); err != nil {
		return err
	}
	return l.memory.offer(l.link)
}

// finishCopies sends the last of the memory only once the mirror has ended well, so a target that has all the memory has all the disk.
func (l *leaving) finishCopies(ctx context.Context) error {
	// To cancel a mirror that is ready completes it. Only its failure tells whether it did: one that failed may have counted every byte.
	cancelled := false
	err := l.await(ctx, func(q *qmp) (bool, error) {
		j, err := q.mirror()
		switch err = cmp.Or(err, j.failure()); {
		case err != nil:
		case !cancelled:
			cancelled = true
			q.do("block-job-cancel", object{"device": mirrorJob})
		case j.Status == "concluded":
			q.do("job-dismiss", object{"id": mirrorJob})
			q.do("blockdev-del", object{"node-name": targetNode})
			q.sendLastMemory()
			return true, nil
		}
		return false, err
	})
	if err != nil {
		return err
	}
	return l.await(ctx, (*qmp).hasMigrated)
}

func (l *leaving) sendFlows(last bool) error {
	cargo, err := l.driver.cfg.Network.ExportFlows(l.id)
	if err != nil {
		return fmt.Errorf("its flows cannot be read: %w", err)
	}
	return l.link.Send(flowNews{l.flows.Revise(cargo), last})
}

// giveUp is the point of no return.
func (l *leaving) giveUp(ctx context.Context) error {
	err := l.step(ctx, func() error {
		if l.halted() { // It has had its button pressed, and the target would take its end for a crash.
			return driver.ErrHostShutdown
		}
		if !l.running() {
			return vm.ErrNotRunning
		}
		return l.storeDeparture(l.spec.Departure)
	})
	if err != nil {
		return err
	}
	return l.link.Send(givenUp{})
}
