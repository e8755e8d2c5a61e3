package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/client"
)

// guestFaults are the rounds that only a run with real guests has.
func (a *audit) guestFaults(ctx context.Context) [][2]faultKind {
	if *guestImage == "" {
		return nil
	}
	none := ofHosts(fault{Kind: "none"}, nil)
	leaderKilled := ofLeader("leader-killed", func(s scene) error { return s.down(s.minority, long/2) })
	patched := ofHosts(fault{Kind: "host-patched", Drains: true}, func(s scene) error { return a.patch(ctx, s) })
	return [][2]faultKind{
		{none, ofHosts(fault{Kind: "store-full"}, a.fillStores)},
		{none, ofHosts(fault{Kind: "store-read-only"}, lockStores)},
		{none, patched},
		{leaderKilled, patched},
	}
}

// fillStores also has each guest write to a part of its disk that has no room yet.
func (a *audit) fillStores(s scene) error {
	for _, m := range s.victims {
		filler, err := unix.Open(m.volume, unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600) // No power cut brings back a file with no name.
		if err != nil {
			return err
		}
		defer unix.Close(filler)
		for size, more := int64(0), int64(1<<30); more >= 1<<12; {
			if unix.Fallocate(filler, 0, size, more) == nil {
				size += more
			} else {
				more /= 2
			}
		}
	}
	a.note(func(*record) { a.fills++ })
	return s.hold(long)
}

// lockStores has each store refuse its agent's writes, while the guests' own files take theirs. A read-only mount would not, since the
// agent writes past the store's seal. The audit is in none of the machines' mount namespaces, and so sees no seal.
func lockStores(s scene) error {
	immutable := func(flag string) func(*machine) error {
		return func(m *machine) error {
			const script = `find "$0" -ignore_readdir_race \( -type d -o -name trial \) -exec sh -c 'for f; do chattr "$0" "$f" || ! test -e "$f" || exit; done' "$1" {} +`
			return run("sh", "-c", script, m.volume, flag)
		}
	}
	return errors.Join(each(s.victims, immutable("+i")), s.hold(long), each(s.victims, immutable("-i")))
}

// patch follows moves.md, and repeats a drain that fails. It then cuts the host's power at once, which excuses no guest's restart.
func (a *audit) patch(ctx context.Context, s scene) error {
	ctx, cancel := context.WithTimeout(ctx, 2*guestPatience)
	defer cancel()
	host, operator := client.HostID(s.victims[0].name), a.operator.WithRetryFor(guestPatience)
	for {
		_, err := operator.DrainHost(ctx, host, client.DrainRequest{Maintenance: true})
		if err == nil {
			break
		}
		log.Printf("%6.1f s  the drain of %s failed: %v", now().Seconds(), host, err)
		if !sleep(ctx, brief) {
			return fmt.Errorf("%s cannot be emptied: %w", host, err)
		}
	}
	err1 := s.unplugged(s.victims, brief)
	left, err2 := client.All(operator.HostVMs(ctx, host))
	a.answer(drainsEmpty, "the VMs on "+string(host), "[]", fmt.Sprintf("%+v", left))
	_, err3 := operator.UncordonHost(ctx, host)
	return errors.Join(err1, err2, err3)
}

// tryRestore takes a backup while each guest is at some step of a move, lets the moves go on a little, and restores the cluster.
func (a *audit) tryRestore(ctx context.Context, rng *rand.Rand, keepers []*keeper) error {
	linger := func(most time.Duration) { time.Sleep(time.Duration(rng.Int64N(int64(most)))) }
	backup, asked := filepath.Join(a.dir, "backup"), now()
	for _, k := range keepers {
		move := client.Edit{MoveVM: &client.MoveVM{VM: k.vm, Cold: rng.IntN(3) == 0}}
		if _, err := k.api.Change(ctx, []client.Edit{move}, client.NoWait()); err != nil {
			log.Printf("%6.1f s  %s: the last move failed: %v", now().Seconds(), k.vm, err)
		}
		linger(brief)
	}
	err := run(a.palisade, "backup", backup)
	linger(2 * brief)
	if err := errors.Join(err, each(a.controllers, (*machine).kill), a.restoreFrom(backup)); err != nil {
		return err
	}
	var settled sync.WaitGroup
	for _, k := range keepers {
		k.restored = true
		settled.Go(func() {
			a.succeeds("the restore of the cluster", k.conclude(ctx, &operation{VM: string(k.vm), Kind: forgottenMove, Asked: asked}))
		})
	}
	settled.Wait()
	return nil
}

// restoreFrom follows operations.md, as far as the first controller.
func (c *cluster) restoreFrom(backup string) error {
	m := c.controllers[0]
	dir := m.dir + ".restored"
	m.command = []string{c.palisade, "controller", "--dir", dir}
	return errors.Join(m.run(c.palisade, "restore", backup, "--address", m.address, "--dir", dir, "--zone", m.zone, "--old-cluster-is-off", "--resume-all"), m.start())
}

// takeKeptDisk follows backups.md for a VM whose guest has moved since the backup.
func (k *keeper) takeKeptDisk(ctx context.Context, vm *client.VM) error {
	kept, err := client.All(k.operator.Disks(ctx, client.DiskFilter{State: client.DiskKept}))
	i := slices.IndexFunc(kept, func(d client.Disk) bool { return d.VM == vm.ID })
	if i < 0 {
		return err
	}
	log.Printf("%6.1f s  %s is given its kept disk, since %s", now().Seconds(), k.vm, vm.Reason)
	disk := string(kept[i].ID)
	return errors.Join(run(k.palisade, "disk", "cut-power", disk), // A guest that is cut off as it boots misses its button.
		run(k.palisade, "--tenant", string(k.tenants[0].id), "disk", "import", string(k.vm), "--kept", disk, "--timeout", guestPatience.String()))
}
