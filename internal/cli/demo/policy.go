package demo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/client"
)

const sql = "tcp/5432"

func createVM(name string, host client.HostID, groups ...client.GroupID) client.Edit {
	return client.Edit{CreateVM: &client.VMSpec{Name: name, Host: host, Groups: append(groups, "default")}}
}

func allowWebToDB(ports client.Ports) client.Edit {
	rule := client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: ports, PeerGroup: "web"}
	return client.Edit{AddRule: &client.AddRule{Group: "db", Rule: rule}}
}

func (d *demo) removePostgres() client.Edit {
	return client.Edit{RemoveRule: &client.RemoveRule{Group: "db", ID: d.postgres}}
}

func (d *demo) setUp(ctx context.Context) error {
	api := d.cluster.Client
	for _, name := range []string{"acme", "globex"} {
		if _, err := api.CreateTenant(ctx, client.TenantSpec{Name: name}); err != nil {
			return err
		}
	}
	d.acme, d.globex = api.Tenant("acme"), api.Tenant("globex")
	made, err := d.change(ctx, d.acme, "acme creates web-1, web-2 and db, on three hosts",
		client.Edit{CreateGroup: &client.GroupSpec{Name: "web"}}, client.Edit{CreateGroup: &client.GroupSpec{Name: "db"}},
		createVM("web-1", "host-1", "web"), createVM("web-2", "host-2", "web"), createVM("db", cutHost, "db"))
	if err != nil {
		return err
	}
	d.webAddress, d.dbAddress = made.Results[2].Address, made.Results[4].Address
	if _, err := d.change(ctx, d.globex, "globex creates shop", createVM("shop", "host-4")); err != nil {
		return err
	}
	return d.expect(ctx, d.acme, "web-1", "db", sql, false)
}

func (d *demo) grant(ctx context.Context) error {
	granted, err := d.change(ctx, d.acme, "allow group web to reach db on tcp/5432", allowWebToDB("5432"))
	if err != nil {
		return err
	}
	d.postgres = granted.Results[0].Rule
	return d.expect(ctx, d.acme, "web-1", "db", sql, true)
}

func (d *demo) allow(ctx context.Context) error {
	if err := d.grant(ctx); err != nil {
		return err
	}
	return errors.Join(d.expect(ctx, d.acme, "web-1", "db", "tcp/22", false), d.expect(ctx, d.globex, "shop", d.dbAddress, sql, false))
}

func (d *demo) revoke(ctx context.Context) error {
	if _, err := d.change(ctx, d.acme, "revoke the rule", d.removePostgres()); err != nil {
		return err
	}
	return d.expect(ctx, d.acme, "web-1", "db", sql, false)
}

// swap keeps replacing the one rule that allows a flow with an overlapping one, for as long as a stream
// of packets runs on that flow.
func (d *demo) swap(ctx context.Context) error {
	if err := d.grant(ctx); err != nil {
		return err
	}
	var (
		probe  *client.Probe
		swaps  int
		both   errgroup.Group
		stream = make(chan struct{})
	)
	both.Go(func() (err error) {
		defer close(stream)
		probe, err = d.acme.Probe(ctx, client.ProbeRequest{From: "web-1", To: "db", Traffic: sql, Count: 1000, IntervalMS: 2})
		return err
	})
	both.Go(func() error {
		for ports := [2]client.Ports{"5000-5999", "5432"}; ; swaps++ {
			select {
			case <-stream:
				return nil
			case <-time.After(20 * time.Millisecond):
			}
			swapped, err := d.acme.Change(ctx, []client.Edit{d.removePostgres(), allowWebToDB(ports[swaps%2])})
			if err != nil {
				return err
			}
			d.postgres = swapped.Results[1].Rule
		}
	})
	if err := both.Wait(); err != nil {
		return err
	}
	report := fmt.Sprintf("web-1 -> db: %d of %d packets answered, while the rule was swapped between 5432 and 5000-5999 %d times", probe.Answered, probe.Sent, swaps)
	if probe.Answered != probe.Sent || probe.Sent == 0 || swaps == 0 {
		return fmt.Errorf("%s (%s)", report, probe.Summary)
	}
	d.say("%s", report)
	return nil
}
