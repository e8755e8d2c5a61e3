package main

import (
	"encoding/json"
	"testing"

	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

func TestABadScheduleIsRefusedInThePlan(t *testing.T) {
	w := newWorkspace(t)
	w.fails("plan", vmCalled("db", "db", `snapshot_every = "often"`), "at least a minute")
	w.fails("plan", vmCalled("db", "db", `recover = "yes"`), "takes auto, off, or a time")
	w.fails("plan", vmCalled("db", "db", `recover = "auto"`), "needs a schedule")
	w.fails("plan", vmCalled("db", "db", `snapshot_keep = 3`), "needs snapshot_every")
	w.fails("plan", vmCalled("db", "db", `snapshot_every = "1h"`), "only a VM with an image")
}

func TestAScheduleIsSentOnlyIfItDiffersFromWhatWasRead(t *testing.T) {
	wanted := vm{common: common{ID: types.StringValue("vm-1")}, SnapshotEvery: types.StringValue("60m")}
	for sent, held := range map[string]*client.SnapshotSchedule{
		`{}`:                              {EverySeconds: 3600, Keep: 24},
		`{"snapshot_keep":24}`:            {EverySeconds: 3600, Keep: 5},
		`{"snapshot_every_seconds":3600}`: nil,
	} {
		read := wanted
		read.readSafeguards(nil, &client.VM{SnapshotSchedule: held})
		if got := string(must(json.Marshal(wanted.safeguards(&read)))); got != sent || read.SnapshotEvery.Equal(wanted.SnapshotEvery) == (held == nil) {
			t.Errorf("with %+v it reads %v, and sends %s", held, read.SnapshotEvery, got)
		}
	}
}

func TestANewIntervalLeavesTheNumberKept(t *testing.T) {
	for _, keep := range []types.Int64{types.Int64Null(), types.Int64Value(1)} {
		was := vm{common: common{ID: types.StringValue("vm-1")}, SnapshotEvery: types.StringValue("1h"), SnapshotKeep: keep}
		wanted := was
		wanted.SnapshotEvery = types.StringValue("2h")
		if sent := string(must(json.Marshal(wanted.safeguards(&was)))); sent != `{"snapshot_every_seconds":7200}` {
			t.Errorf("with snapshot_keep = %s it sends %s", keep, sent)
		}
	}
}

func TestWhatARestorePausedIsDriftThatAnApplyEnds(t *testing.T) {
	for sent, wanted := range map[string]vm{
		`{"snapshot_keep":24,"recover_after_seconds":600}`: {Recover: types.StringValue("auto")},
		`{"snapshot_keep":3,"recover_after_seconds":0}`:    {SnapshotKeep: types.Int64Value(3)},
	} {
		wanted.ID, wanted.SnapshotEvery = types.StringValue("vm-1"), types.StringValue("1h")
		held := client.VM{SnapshotSchedule: &client.SnapshotSchedule{EverySeconds: 3600, Keep: wanted.keep(), KeepsAll: true}, RecoverAfterSeconds: 600, RecoveryPaused: true}
		read := wanted
		read.readSafeguards(&call{diagnostics: new(diag.Diagnostics)}, &held)
		if got := string(must(json.Marshal(wanted.safeguards(&read)))); got != sent || read.SnapshotKeep.Equal(wanted.SnapshotKeep) || read.Recover.Equal(wanted.Recover) {
			t.Errorf("it reads %v and %v, and sends %s, want %s", read.SnapshotKeep, read.Recover, got, sent)
		}
	}
}

func TestNoPlanDestroysAProtectedVM(t *testing.T) {
	w := newWorkspace(t)
	protected := vmCalled("db", "db", "protect = true")
	w.apply(protected)
	first := w.vm("db").ID
	w.fails("plan", "", "VM db is protected")
	w.fails("plan", vmCalled("db", "db", `user_data = "other"`), "VM db is protected")
	w.write(protected)
	w.tofu("taint", "palisade_vm.db")
	w.fails("plan", protected, "VM db is protected")
	w.tofu("untaint", "palisade_vm.db")
	if w.vm("db").ID != first || !w.vm("db").Protected {
		t.Errorf("the VM is now %+v", w.vm("db"))
	}
	w.apply(vmCalled("db", "db", "protect = false"))
	w.apply("")
	w.isBare()
}
