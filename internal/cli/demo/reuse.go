package demo

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// cutHost runs acme's db.
const cutHost = "host-3"

// margin is how long the controllers wait past a lease, in case clocks differ in rate. The demo's all share one.
var margin = timing.Outlast(timing.Lease) - timing.Lease

// reuse deletes a VM that a cut-off host still allows, and asks for its address on behalf of another
// tenant. The address must not be given while that host still passes packets.
func (d *demo) reuse(ctx context.Context) error {
	i := slices.IndexFunc(d.cluster.Hosts, func(h *local.Host) bool { return h.Name == cutHost })
	cut := filepath.Join(d.cluster.Hosts[i].Dir, CutFile)
	if err := os.WriteFile(cut, nil, 0o600); err != nil {
		return err
	}
	d.say("%s, which runs db, is silently cut off from the controllers and the witnesses; VM traffic still reaches it", cutHost)

	deleted, err := d.acme.DeleteVM(ctx, "web-1", client.NoWait())
	if err != nil {
		return err
	}
	d.say("acme deletes web-1: version %d is committed, but %s still allows its address, %s", deleted.Version, cutHost, d.webAddress)

	var lastPassed, asked, given time.Time
	var address string
	all, running := errgroup.WithContext(ctx)
	all.Go(func() error { return d.narrateWait(running, deleted) })
	all.Go(func() (err error) { lastPassed, err = d.watchCutHost(running); return err })
	all.Go(func() (err error) { address, asked, given, err = d.askForAddress(running); return err })
	if err := all.Wait(); err != nil {
		return err
	}
	switch {
	case address != d.webAddress:
		return fmt.Errorf("globex got %s, though only %s was free", address, d.webAddress)
	case lastPassed.IsZero():
		return fmt.Errorf("%s passed no packet after it was cut off, so this run shows nothing", cutHost)
	case given.Sub(lastPassed) < margin:
		return fmt.Errorf("the address was REUSED TOO EARLY: %v after the last packet that %s passed, where %v are due", given.Sub(lastPassed), cutHost, margin)
	case !lastPassed.Before(asked):
		return fmt.Errorf("INCONCLUSIVE: the request for the address took %v, and %s passed its last packet meanwhile; try an idler machine", given.Sub(asked), cutHost)
	}
	d.say("the last packet that %s passed was sent %.0f ms before the address was given away", cutHost, asked.Sub(lastPassed).Seconds()*1000)
	if err := d.expect(ctx, d.globex, "heir", d.dbAddress, sql, false); err != nil {
		return err
	}

	if err := os.Remove(cut); err != nil {
		return err
	}
	d.say("the cut is healed")
	if err := d.awaitDB(ctx); err != nil {
		return err
	}
	return d.expect(ctx, d.globex, "heir", d.dbAddress, sql, false)
}

// narrateWait tells what the delete is waiting for, now and then.
func (d *demo) narrateWait(ctx context.Context, deleted *client.Change) error {
	var told time.Time
	_, err := d.cluster.Client.Wait(ctx, deleted, client.OnProgress(func(c *client.Change) {
		if c.Progress != nil && time.Since(told) > 2*time.Second {
			told = time.Now()
			d.say("the delete waits: %s", c.Summary())
		}
	}))
	if err == nil {
		d.say("the delete is enforced: %s's lease has run out", cutHost)
	}
	return err
}

// watchCutHost sends packets that the policy allows to db, until several in a row get no answer. It
// returns the time just before the last answered one was sent.
func (d *demo) watchCutHost(ctx context.Context) (lastPassed time.Time, err error) {
	for silent := 0; silent < 2; {
		before := time.Now()
		probe, err := d.acme.Probe(ctx, client.ProbeRequest{From: "web-2", To: d.dbAddress, Traffic: sql})
		if err != nil {
			return time.Time{}, fmt.Errorf("waiting for %s to go dark: %w", cutHost, err)
		}
		silent++
		if probe.Answered > 0 {
			if lastPassed.IsZero() {
				d.say("web-2 -> db tcp/5432: still answered, under %s's lease", cutHost)
			}
			lastPassed, silent = before, 0
			time.Sleep(10 * time.Millisecond)
		}
	}
	return lastPassed, nil
}

// askForAddress creates a VM for globex as soon as there is an address. That became the VM's between asked and given.
func (d *demo) askForAddress(ctx context.Context) (address string, asked, given time.Time, err error) {
	for refused := false; ; refused = true {
		asked = time.Now()
		made, err := d.globex.Change(ctx, []client.Edit{createVM("heir", "host-1")}, client.NoWait())
		given = time.Now()
		if err == nil {
			d.say("globex's new VM, heir, gets %s", made.Results[0].Address)
			_, err = d.cluster.Client.Wait(ctx, made)
			return made.Results[0].Address, asked, given, err
		} else if client.CodeOf(err) != client.CodeNoAddress {
			return "", asked, given, err
		}
		if !refused {
			d.say("globex asks for a VM, and is refused: %v", err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// awaitDB waits until the API says that db runs, which means that its first connection will work.
func (d *demo) awaitDB(ctx context.Context) error {
	for {
		db, err := d.acme.VM(ctx, "db")
		if err != nil {
			return err
		}
		if db.State == client.VMRunning {
			d.say("%s has caught up and has a new lease", cutHost)
			return d.expect(ctx, d.acme, "web-2", "db", sql, true)
		}
		time.Sleep(5 * time.Millisecond)
	}
}
