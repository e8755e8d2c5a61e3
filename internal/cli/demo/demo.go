// Package demo walks a throw-away cluster through the promises, with real packets, and checks what it sees.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
)

const (
	// limit is for the demo's steps. The cluster's start has its own.
	limit = 40 * time.Second
	hosts = 6
	// pool has as many addresses as the demo has VMs, so one more VM must reuse one.
	pool = "10.64.0.0/30"
)

type demo struct {
	printing sync.Mutex
	out      io.Writer
	began    time.Time
	cluster  *local.Cluster

	acme, globex *client.TenantClient
	// postgres is the rule that lets acme's group web reach its group db.
	postgres client.RuleID
	// webAddress is the one that is reused, and dbAddress that of the VM on the host that is cut off.
	webAddress, dbAddress string
}

// Run runs the demo with the palisade program at binary, and tells out what it sees. It returns an
// error if anything was wrong, and only then leaves the cluster's folder behind, for its logs.
func Run(ctx context.Context, binary string, out io.Writer) error {
	dir, err := os.MkdirTemp("", "palisade-demo-")
	if err != nil {
		return err
	}
	d := &demo{out: out, began: time.Now()}
	if err = d.run(ctx, binary, dir); err != nil && ctx.Err() == nil {
		return fmt.Errorf("the demo failed: %w\nThe cluster's logs are in %s", err, dir)
	}
	return errors.Join(ctx.Err(), os.RemoveAll(dir))
}

func (d *demo) run(ctx context.Context, binary, dir string) (err error) {
	d.cluster, err = local.Start(ctx, local.Config{Dir: dir, Binary: binary, Voters: 3, Hosts: hosts, Pool: pool, AgentArgs: []string{"--" + CutFlag}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Err(), d.cluster.Stop()) }()
	d.say("3 controllers and %d hosts are up, each its own process", hosts)

	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for _, act := range []struct {
		title string
		play  func(context.Context) error
	}{
		{"Two tenants", d.setUp},
		{"Allowed traffic", d.allow},
		{"A revocation", d.revoke},
		{"A rule swap under traffic", d.swap},
		{"Address reuse, with one host cut off", d.reuse},
	} {
		fmt.Fprintf(d.out, "\n%s\n", act.title)
		if err := act.play(ctx); err != nil {
			return err
		}
	}
	fmt.Fprintln(d.out, "\nNo packet was wrongly allowed, and none was wrongly dropped.")
	return nil
}

func (d *demo) say(format string, args ...any) {
	d.printing.Lock()
	defer d.printing.Unlock()
	fmt.Fprintf(d.out, "%7.3f s  %s\n", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...))
}

// change makes one change, waits until it is enforced, and says how long that took.
func (d *demo) change(ctx context.Context, tenant *client.TenantClient, what string, edits ...client.Edit) (*client.Change, error) {
	start := time.Now()
	change, err := tenant.Change(ctx, edits)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", what, err)
	}
	d.say("%s: version %d, enforced in %.1f ms", what, change.Version, time.Since(start).Seconds()*1000)
	return change, nil
}

// expect sends one packet, and fails unless its fate is as wanted.
func (d *demo) expect(ctx context.Context, tenant *client.TenantClient, from client.VMID, to string, traffic string, allowed bool) error {
	flow := fmt.Sprintf("%s -> %s %s", from, to, traffic)
	probe, err := tenant.Probe(ctx, client.ProbeRequest{From: from, To: to, Traffic: traffic})
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", flow, err)
	case allowed && probe.Answered == 0:
		return fmt.Errorf("%s was wrongly dropped: %s", flow, probe.Summary)
	case !allowed && (probe.Answered > 0 || probe.Delivered > 0):
		return fmt.Errorf("%s was WRONGLY ALLOWED: %s", flow, probe.Summary)
	}
	d.say("%s: %s", flow, probe.Summary)
	return nil
}
