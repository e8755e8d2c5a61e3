package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/types"
	prometheus "github.com/prometheus/common/model"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/when"
)

// defaultKeep is the cluster's.
const defaultKeep = 24

// A setting that a restore has paused reads as a value that no configuration has, so the next plan shows it, and its apply ends the pause.
var (
	pausedKeep    = types.Int64Value(0)
	pausedRecover = types.StringValue("paused")
)

// recoveryNews is how long a refresh tells of a recovery, which no plan would show.
const recoveryNews = 7 * 24 * time.Hour

// secondsIn is zero for a time that is null, unknown or refused by checkSafeguards.
func secondsIn(text types.String) int {
	d, _ := when.Duration(text.ValueString())
	if fold.Text(text.ValueString()) == "auto" {
		d = client.AutoRecoverAfter
	}
	return int(d / time.Second)
}

// timeText keeps the configuration's spelling of a time that has not changed.
func timeText(was types.String, seconds int) types.String {
	switch seconds {
	case secondsIn(was):
		return was
	case 0:
		return types.StringNull()
	}
	return types.StringValue(prometheus.Duration(time.Duration(seconds) * time.Second).String())
}

func checkTime(attribute string, text types.String) error {
	if !text.IsNull() && !text.IsUnknown() && secondsIn(text) < 60 {
		return fmt.Errorf("%s takes a time of at least a minute, such as 15m, 1h or 1d, and not %s", attribute, text)
	}
	return nil
}

func (v *vm) checkSafeguards() error {
	off := fold.Text(v.Recover.ValueString()) == "off"
	switch {
	case v.SnapshotEvery.IsNull() && !v.SnapshotKeep.IsNull():
		return errors.New("snapshot_keep needs snapshot_every")
	case v.SnapshotKeep.Equal(pausedKeep):
		return errors.New("snapshot_keep must be at least 1")
	case fold.Text(v.SnapshotEvery.ValueString()) == "auto":
		return errors.New("snapshot_every takes a time, such as 1h")
	case !off && checkTime("recover", v.Recover) != nil:
		return fmt.Errorf("recover takes auto, off, or a time of at least a minute, and not %s", v.Recover)
	}
	return checkTime("snapshot_every", v.SnapshotEvery)
}

func (v *vm) keep() int {
	if v.SnapshotKeep.IsNull() || v.SnapshotKeep.IsUnknown() {
		return defaultKeep
	}
	return int(v.SnapshotKeep.ValueInt64())
}

// safeguards has what differs from the VM as it was, which is the zero value for a new one.
func (v *vm) safeguards(was *vm) (g client.Safeguards) {
	every := secondsIn(v.SnapshotEvery)
	if every != secondsIn(was.SnapshotEvery) && !v.SnapshotEvery.IsUnknown() {
		g.SnapshotEverySeconds = &every
	}
	if isNew := was.ID.IsNull(); every != 0 && (isNew || !v.SnapshotKeep.Equal(was.SnapshotKeep)) {
		g.SnapshotKeep = new(v.keep())
	}
	if wait := secondsIn(v.Recover); (wait != secondsIn(was.Recover) || was.Recover.Equal(pausedRecover)) && !v.Recover.IsUnknown() && !v.SnapshotEvery.IsUnknown() {
		g.RecoverAfterSeconds = &wait
	}
	if v.Protect.ValueBool() != was.Protect.ValueBool() && !v.Protect.IsUnknown() {
		g.Protect = new(v.Protect.ValueBool())
	}
	return g
}

func (v *vm) readSafeguards(c *call, held *client.VM) {
	s := cmp.Or(held.SnapshotSchedule, new(client.SnapshotSchedule))
	if v.Recover.Equal(pausedRecover) {
		v.Recover = types.StringNull()
	}
	v.SnapshotEvery, v.Recover = timeText(v.SnapshotEvery, s.EverySeconds), timeText(v.Recover, held.RecoverAfterSeconds)
	if held.RecoveryPaused {
		v.Recover = pausedRecover
	}
	switch {
	case s.Keep == 0:
		v.SnapshotKeep = types.Int64Null()
	case s.KeepsAll:
		v.SnapshotKeep = pausedKeep
	case s.Keep != v.keep():
		v.SnapshotKeep = types.Int64Value(int64(s.Keep))
	}
	if held.Protected != v.Protect.ValueBool() {
		v.Protect = trueOrNull(held.Protected)
	}
	if r := held.Recovery; r != nil && time.Since(r.Began) < recoveryNews {
		c.warn("A VM has been recovered", "The host of VM %s died, and the VM has gone on from its snapshot of %s.", held.Name, r.To.Format(time.RFC3339))
	}
	if s.KeepsAll || held.RecoveryPaused {
		c.warn("A VM's schedule is partly paused", "The cluster was restored from a backup, so VM %s prunes no snapshots, or does not recover by itself. An apply sets snapshot_keep and recover again, which ends that.", held.Name)
	}
	if s.Late || s.Failing {
		c.warn("A VM's snapshots are late", "VM %s is not being saved on time: %s", held.Name, cmp.Or(s.Problem, "its last snapshot takes too long"))
	}
}

// checkNotProtected goes by the cluster, since the state may be older than the protection. A replacement's destroy only stops a VM, so the cluster would allow that.
func checkNotProtected(held *client.VM) error {
	if held.Protected {
		return fmt.Errorf("VM %s is protected, and this would destroy it with its disk: if you mean that, first apply protect = false by itself, or run: palisade vm update %s --protect=false", held.Name, held.ID)
	}
	return nil
}

func (v *vm) planDelete(ctx context.Context, c *call) error {
	if v.isUnanswered() {
		return nil
	}
	held, err := c.VM(ctx, v.id())
	switch {
	case isMissing(err):
		return nil
	case err != nil:
		return err
	}
	return checkNotProtected(held)
}
