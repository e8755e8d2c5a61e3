package api_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

func TestAnImportIsRefusedIfItsVMHasRunMeanwhile(t *testing.T) {
	c, acme, host := withStoppedGuest(t)
	seen := must(acme.VM(t.Context(), "db")).ETag
	host.HandleFunc(bulk.UploadPath, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		must(acme.Change(t.Context(), []client.Edit{{StartVM: "db"}}))
		must(acme.Change(t.Context(), []client.Edit{{StopVM: "db"}}))
		_ = json.NewEncoder(w).Encode(bulk.Uploaded{Size: 100 << 20})
	})
	refusal(t, errOf(acme.ImportDisk(t.Context(), "db", client.DiskImport{File: strings.NewReader("disk")}, client.NoWait())), client.CodeConflict)
	got := send(t, c, acme.Token.Secret, "PUT /v1/tenants/self/vms/db/disk", "disk", "Palisade-Seen", seen)
	if !strings.Contains(got.err.Message, "since the import was sent") {
		t.Errorf("a request that was held up from the start got %d %s", got.status, got.body)
	}
}

func TestAClientThatStillWaitsIsNotStoppedByItsOldDate(t *testing.T) {
	_, acme, _ := withStoppedGuest(t)
	old := must(acme.Change(t.Context(), []client.Edit{{StopVM: "db"}}, client.NoWait())).Version
	must(acme.Change(t.Context(), []client.Edit{{StartVM: "db"}}))
	must(acme.DeleteVM(t.Context(), "db", client.IdempotencyKey("k"), client.SentAfter(old), client.NoWait()))
}

func TestAnImportEndsOnceItsFrozenHostIsDown(t *testing.T) {
	for name, size := range map[string]int{"while it converts": 4, "while it takes the file": 64 << 20} {
		t.Run(name, func(t *testing.T) {
			c, acme, host := withStoppedGuest(t)
			host.HandleFunc(bulk.UploadPath, func(http.ResponseWriter, *http.Request) {
				c.Fence("guests")
				c.Fence("guests") // It loses its lease.
				<-t.Context().Done()
			})
			_, err := acme.ImportDisk(t.Context(), "db", client.DiskImport{File: strings.NewReader(strings.Repeat("d", size))})
			refusal(t, err, client.CodeHostUnreachable)
		})
	}
}

func TestKnownANewLabelRefusesAnImportThatIsOnItsWay(t *testing.T) {
	c, acme, _ := withStoppedGuest(t)
	seen := must(acme.VM(t.Context(), "db")).ETag
	must(acme.Change(t.Context(), []client.Edit{{UpdateVM: &client.UpdateVM{VM: "db", VMPatch: client.VMPatch{SetLabels: map[string]string{"team": "ops"}}}}}))
	got := send(t, c, acme.Token.Secret, "PUT /v1/tenants/self/vms/db/disk", "disk", "Palisade-Seen", seen)
	known.Issue(t, strings.Contains(got.err.Message, "since the import was sent"))
}
