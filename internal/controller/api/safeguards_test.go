package api_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// withRepository has two hosts of real guests that reach a repository, and the image debian.
func withRepository(t *testing.T) (*apitest.Cluster, *apitest.Tenant) {
	c := apitest.Start(t)
	c.RunGuests("host-1", "host-2")
	apitest.Must(c.Operator.AddImage(t.Context(), client.Image{Name: "debian", URL: "https://images.example/debian", SHA256: strings.Repeat("ab", 32)}))
	apitest.Must(c.Operator.SetRepository(t.Context(), client.RepositorySpec{Address: "/snapshots"}))
	c.ReachRepository()
	return c, c.NewTenant("acme")
}

func TestAFailingScheduleShowsInItsVMTheStatusAndTheTrail(t *testing.T) {
	c, acme := withRepository(t)
	ctx := t.Context()
	hourly := client.Safeguards{SnapshotEverySeconds: new(3600)}
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "db", Image: "debian", Safeguards: hourly}, client.NoWait()))
	db := apitest.Must(acme.VM(ctx, "db"))
	if s := db.SnapshotSchedule; s.EverySeconds != 3600 || s.Keep != 24 || s.Late || s.Failing || !s.Saved.IsZero() {
		t.Errorf("the new schedule is %+v", s)
	}
	c.MakeDisk(db)
	apitest.Must(c.Operator.Tenant("acme").SetQuota(ctx, client.Quota{Snapshots: new(0)}))
	c.RunSchedules()
	c.RunSchedules()
	if s := apitest.Must(acme.VM(ctx, "db")).SnapshotSchedule; !s.Failing || !strings.Contains(s.Problem, "the quota is 0") {
		t.Errorf("the schedule is %+v", s)
	}
	wantStatus := func(problem, warning string) {
		t.Helper()
		status := apitest.Must(c.Operator.Status(ctx))
		for _, list := range []struct {
			lines []string
			want  string
		}{{status.Problems, problem}, {status.Warnings, warning}} {
			if slices.ContainsFunc(list.lines, func(line string) bool { return strings.Contains(line, "acme/db ("+list.want) }) != (list.want != "") {
				t.Errorf("the problems are %q, and the warnings %q", status.Problems, status.Warnings)
			}
		}
	}
	wantStatus("", "tenant acme has 0 snapshots")
	apitest.Must(c.Operator.Tenant("acme").SetQuota(ctx, client.Quota{Snapshots: new(10)}))
	c.RunSchedules()
	c.FailCapture(db, errors.New("the bucket is full"))
	wantStatus("the bucket is full", "")
	c.RunSchedules()
	c.FailCapture(db, fmt.Errorf("read: %w", vm.SignError(vm.BrokenOff)))
	wantStatus("", "read: its guest was started, stopped or rebooted")
	if trail := fmt.Sprint(apitest.Must(client.All(acme.Audit(ctx, client.AuditQuery{})))); !strings.Contains(trail, "snapshot_every_seconds") || !strings.Contains(trail, "are failing") {
		t.Errorf("the trail is %s", trail)
	}
}

func TestADrainFromSnapshotsSaysWhatBecameOfEachVM(t *testing.T) {
	c, acme := withRepository(t)
	ctx := t.Context()
	for _, name := range []string{"db", "web"} {
		apitest.Must(c.Operator.Tenant("acme").CreateVM(ctx, client.VMSpec{Name: name, Image: "debian", Host: "host-1"}, client.NoWait()))
		c.MakeDisk(apitest.Must(acme.VM(ctx, client.VMID(name))))
	}
	saved := apitest.Must(acme.CreateSnapshot(ctx, client.SnapshotSpec{VM: "db"}, client.NoWait()))
	c.ReportTaken("host-1", saved.ID)
	if _, err := acme.RecoverVM(ctx, "db"); !strings.Contains(fmt.Sprint(err), "not known to be dead") {
		t.Errorf("a recovery from a live host gives %v", err)
	}
	c.Fence("host-1")
	c.Fence("host-1")
	change, err := c.Operator.DrainHost(ctx, "host-1", client.DrainRequest{FromSnapshots: true})
	if client.CodeOf(err) != client.CodeVMFailed || !strings.Contains(err.Error(), "acme/web (it has no sound snapshot)") || len(change.Results) != 2 {
		t.Fatalf("the drain gives %+v and %v", change, err)
	}
	db, web := change.Results[0], change.Results[1]
	if db.Name != "acme/db" || db.Recovery.Snapshot != saved.ID || !db.Recovery.To.Equal(saved.Created) || web.Name != "acme/web" || web.Problem == "" {
		t.Errorf("the results are %+v and %+v", db, web)
	}
	if shown := apitest.Must(acme.VM(ctx, "db")).Recovery; *shown != *db.Recovery {
		t.Errorf("the VM shows %+v", shown)
	}
	if trail := fmt.Sprint(apitest.Must(client.All(acme.Audit(ctx, client.AuditQuery{})))); !strings.Contains(trail, "recover VM db to") {
		t.Errorf("the trail is %s", trail)
	}
}

// previewRecovery wants a recovery to alter no access, as its preview says.
func previewRecovery(t *testing.T, kindsMade *sync.Map) {
	c, acme := withRepository(t)
	ctx, operator := t.Context(), c.Operator.Tenant("acme")
	apitest.Must(operator.CreateVM(ctx, client.VMSpec{Name: "db", Image: "debian", Host: "host-1"}, client.NoWait()))
	c.MakeDisk(apitest.Must(acme.VM(ctx, "db")))
	c.ReportTaken("host-1", apitest.Must(acme.CreateSnapshot(ctx, client.SnapshotSpec{VM: "db"}, client.NoWait())).ID)
	c.Fence("host-1")
	c.Fence("host-1")
	before, edits := takePicture(t, operator), []client.Edit{{RecoverVM: "db"}}
	shown, made := apitest.Must(acme.Preview(ctx, edits)), apitest.Must(acme.Change(ctx, edits, client.NoWait()))
	after, now := takePicture(t, operator), time.Now()
	if wrong := after.unshown(before, halfShown{}, now) + before.unshown(after, halfShown{}, now); wrong != "" || len(shown.Opens)+len(shown.Closes) > 0 || made.Results[0].Recovery == nil {
		t.Errorf("the preview shows %+v, and the change gives %+v and alters %q", shown, made, wrong)
	}
	kindsMade.Store("RecoverVM", true)
}

func TestTheStatusNamesAScheduleForAsLongAsARestoreHasPausedAnyOfIt(t *testing.T) {
	c, acme := withRepository(t)
	ctx := t.Context()
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "db", Image: "debian", Safeguards: client.Safeguards{SnapshotEverySeconds: new(3600), RecoverAfterSeconds: new(600)}}, client.NoWait()))
	wantPaused := func(when string, want bool) {
		t.Helper()
		warnings := apitest.Must(c.Operator.Status(ctx)).Warnings
		if slices.ContainsFunc(warnings, func(line string) bool {
			return strings.Contains(line, "is paused") && strings.Contains(line, "acme/db")
		}) != want {
			t.Errorf("%s, the warnings are %q", when, warnings)
		}
	}
	set := func(g client.Safeguards) {
		apitest.Must(c.Operator.Tenant("acme").Change(ctx, []client.Edit{{UpdateVM: &client.UpdateVM{VM: "db", VMPatch: client.VMPatch{Safeguards: g}}}}, client.NoWait()))
	}
	wantPaused("before the restore", false)
	c.Restore()
	wantPaused("after the restore", true)
	set(client.Safeguards{SnapshotKeep: new(24)})
	wantPaused("with only its recovery paused", true)
	set(client.Safeguards{RecoverAfterSeconds: new(600)})
	wantPaused("once both are set again", false)
}
