package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// interval is a flag for a duration in whole seconds, or "off" for zero.
type interval struct{ Lifetime }

func (i *interval) Set(text string) error {
	if fold.Text(text) == "off" {
		i.Lifetime = 0
		return nil
	}
	if err := i.Lifetime.Set(text); err != nil || i.Lifetime < Lifetime(time.Second) || i.Lifetime%Lifetime(time.Second) != 0 {
		return errors.New("give a time such as 15m, 1h or 1d, or off")
	}
	return nil
}

func (i *interval) seconds() *int { return new(int(time.Duration(i.Lifetime) / time.Second)) }

// recoveryWait is interval, and also takes "auto".
type recoveryWait struct{ interval }

func (r *recoveryWait) Type() string { return "when" }

func (r *recoveryWait) Set(text string) error {
	if fold.Text(text) == "auto" {
		r.Lifetime = Lifetime(client.AutoRecoverAfter)
	} else if r.interval.Set(text) != nil {
		return errors.New("give auto, off, or a time such as 30m")
	}
	return nil
}

func inWords(seconds int) string { return new(Lifetime(time.Duration(seconds) * time.Second)).String() }

// safeguardFlags adds the flags, and returns the function that reads those which were given.
func safeguardFlags(cmd *cobra.Command) func() (client.Safeguards, error) {
	var every, ttl interval
	var wait recoveryWait
	f := cmd.Flags()
	f.Var(&every, "snapshot-every", "take a snapshot this often, such as 1h, or off")
	keep := f.Int("keep", 0, "how many scheduled snapshots to keep (24 for a new schedule)")
	f.Var(&wait, "recover", "once its host has been lost for this long, go on from its newest snapshot: auto for 10m, another time, or off")
	f.Var(&ttl, "ttl", "delete it with its disk this long from now, such as 10m, or off")
	protect := f.Bool("protect", false, "refuse to delete it, or to reset or replace its disk; --protect=false lifts that")
	return func() (g client.Safeguards, _ error) {
		if f.Changed("snapshot-every") {
			g.SnapshotEverySeconds = every.seconds()
		}
		if f.Changed("keep") {
			g.SnapshotKeep = keep
		}
		if f.Changed("recover") {
			g.RecoverAfterSeconds = wait.seconds()
		}
		if f.Changed("ttl") {
			g.TTLSeconds = ttl.seconds()
		}
		if f.Changed("protect") {
			g.Protect = protect
		}
		return g, nil
	}
}

func drawSafeguards(t Table, v *client.VM) {
	if v.Protected {
		t.Row("protected", "yes")
	}
	if v.ExpiryOnlyStops {
		t.Row("to be stopped", v.Expires)
	} else if !v.Expires.IsZero() {
		t.Row("to be deleted", v.Expires)
	}
	if v.RecoverAfterSeconds != 0 {
		t.Row("recovers", "by itself, once its host has been lost for "+inWords(v.RecoverAfterSeconds))
	}
	if v.RecoveryPaused {
		t.Row("recovery", "PAUSED since a restore of the cluster, until you set --recover again")
	}
	if !v.RecoveryDue.IsZero() {
		t.Row("recovery due", v.RecoveryDue)
	}
	if v.Recovery != nil {
		t.Row("recovered to", v.Recovery.To)
	}
	if s := v.SnapshotSchedule; s != nil {
		t.Row("snapshots", fmt.Sprintf("every %s, keeping %d", inWords(s.EverySeconds), s.Keep))
		if s.KeepsAll {
			t.Row("pruning", "PAUSED since a restore of the cluster, until you set --keep again")
		}
		if s.Saved.IsZero() {
			t.Row("last saved", "never")
		} else {
			t.Row("last saved", s.Saved)
		}
		t.Row("next snapshot", s.Due)
		switch {
		case s.Failing:
			t.Row("schedule", "FAILING: "+s.Problem)
		case s.Late:
			t.Row("schedule", strings.TrimSuffix("LATE: "+s.Problem, ": "))
		case s.Problem != "":
			t.Row("schedule", s.Problem)
		}
	}
}

func vmRecover() *cobra.Command {
	cmd := copyCommand("recover VM...", "Bring VMs whose hosts are dead back on others, from their newest sound snapshots", func(s *Session, args []string) error {
		return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			return s.Tenant.Change(ctx, each(args, func(v client.VMID) client.Edit { return client.Edit{RecoverVM: v} }), opts...)
		})
	})
	cmd.Long = cmd.Short + ".\n\nEach keeps its addresses and groups, and goes on without what it wrote after that snapshot. Its old disk is kept, in case the host returns."
	return cmd
}
