package api_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// serveSlowExport has the host take three seconds over a disk.
func serveSlowExport(host *http.ServeMux) {
	host.HandleFunc(bulk.ExportPath, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "19660800")
		for i := 0; i < 300 && r.Context().Err() == nil; i++ {
			_, _ = w.Write(make([]byte, 65536))
			time.Sleep(10 * time.Millisecond)
		}
	})
}

// exportWhile exports db, and calls meanwhile once the first bytes have come.
func exportWhile(t *testing.T, by *client.TenantClient, meanwhile func()) error {
	once := sync.OnceFunc(meanwhile)
	return by.ExportDisk(t.Context(), "db", writerFunc(func(p []byte) (int, error) {
		once()
		return len(p), nil
	}))
}

// limitedToDB puts db in a group of its own, and returns a client whose token is limited to that.
func limitedToDB(t *testing.T, c *apitest.Cluster, acme *apitest.Tenant) *client.TenantClient {
	must(acme.Change(t.Context(), []client.Edit{
		{CreateGroup: &client.GroupSpec{Name: "data"}},
		{UpdateVM: &client.UpdateVM{VM: "db", VMPatch: client.VMPatch{Groups: &[]client.GroupID{"data"}}}},
	}))
	token := must(c.Operator.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleTenant, Tenant: acme.ID, Groups: []client.GroupID{"data"}}))
	return c.Operator.WithToken(token.Secret).Tenant(client.Self)
}

func TestAControllerThatIsCutOffHoldsAnExportBack(t *testing.T) {
	for name, revoked := range map[string]bool{"revoked meanwhile": true, "still valid": false} {
		t.Run(name, func(t *testing.T) {
			c, acme, host := withStoppedGuest(t)
			serveSlowExport(host)
			var healing sync.WaitGroup
			defer healing.Wait()
			err := exportWhile(t, acme.TenantClient, func() {
				var stale *store.View
				c.Peek(func(st *store.View) { stale = st })
				if revoked {
					must(0, c.Operator.RevokeToken(t.Context(), acme.Token.ID))
				}
				c.Set(apitest.Faults{NoQuorum: true, Stale: stale})
				healing.Go(func() {
					time.Sleep(4 * time.Second)
					c.Set(apitest.Faults{})
				})
			})
			if (err != nil) != revoked {
				t.Errorf("the export gave %v", err)
			}
		})
	}
}

func TestAnExportEndsWhenItsDiskIsOutOfReach(t *testing.T) {
	for name, edit := range map[string]client.Edit{
		"another group": {AddMember: &client.Member{Group: "default", VM: "db"}},
		"deleted":       {DeleteVM: "db"},
		"reset":         {ResetDisk: "db"},
	} {
		t.Run(name, func(t *testing.T) {
			c, acme, host := withStoppedGuest(t)
			serveSlowExport(host)
			err := exportWhile(t, limitedToDB(t, c, acme), func() { must(acme.Change(t.Context(), []client.Edit{edit}, client.NoWait())) })
			if err == nil || !strings.Contains(err.Error(), "broke off") {
				t.Errorf("the export gave %v", err)
			}
		})
	}
}

// takeUploads has the host accept every file, and counts them.
func takeUploads(host *http.ServeMux) *atomic.Int64 {
	taken := new(atomic.Int64)
	host.HandleFunc(bulk.UploadPath, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		taken.Add(1)
		_ = json.NewEncoder(w).Encode(bulk.Uploaded{Size: 100 << 20})
	})
	return taken
}

func importText(t *testing.T, by *client.TenantClient, text string, opts ...client.WriteOption) (*client.Change, error) {
	return by.ImportDisk(t.Context(), "db", client.DiskImport{File: bytes.NewReader(bytes.Repeat([]byte(text), 1<<20))}, append(opts, client.NoWait())...)
}

func TestAnImportActsOnceUnderItsKey(t *testing.T) {
	c, acme, host := withStoppedGuest(t)
	taken, key := takeUploads(host), client.IdempotencyKey("k")
	c.Set(apitest.Faults{LoseAnswers: 1})
	refusal(t, errOf(importText(t, acme.TenantClient, "disk", key)), client.CodeUnavailable)
	second, third := must(importText(t, acme.TenantClient, "disk", key)), must(importText(t, acme.TenantClient, "disk", key))
	if second.Version != third.Version || second.Results[0] != third.Results[0] || taken.Load() != 1 {
		t.Errorf("the retries gave %+v and %+v, and the host took %d files", second, third, taken.Load())
	}
	refusal(t, errOf(importText(t, acme.TenantClient, "else", key)), client.CodeKeyReused)
}

func TestAnUploadThatBreaksOffLeavesItsKeyOpen(t *testing.T) {
	_, acme, host := withStoppedGuest(t)
	takeUploads(host)
	half := io.MultiReader(bytes.NewReader(bytes.Repeat([]byte("disk"), 1<<19)), iotest.ErrReader(io.ErrClosedPipe))
	refusal(t, errOf(acme.ImportDisk(t.Context(), "db", client.DiskImport{File: half}, client.IdempotencyKey("k"))), client.CodeUnavailable)
	if _, err := importText(t, acme.TenantClient, "disk", client.IdempotencyKey("k")); err != nil {
		t.Error(err)
	}
}

func TestAnImportThatIsRefusedUnreadKeepsThatAnswer(t *testing.T) {
	_, acme, host := withStoppedGuest(t)
	takeUploads(host)
	must(acme.Change(t.Context(), []client.Edit{{StartVM: "db"}}))
	refusal(t, errOf(importText(t, acme.TenantClient, "disk", client.IdempotencyKey("k"))), client.CodeConflict, "must be stopped")
	must(acme.Change(t.Context(), []client.Edit{{StopVM: "db"}}))
	refusal(t, errOf(importText(t, acme.TenantClient, "disk", client.IdempotencyKey("k"))), client.CodeConflict, "must be stopped")
}

func TestTheClientDoesNotDropAnImportsCondition(t *testing.T) {
	_, acme, host := withStoppedGuest(t)
	taken := takeUploads(host)
	if _, err := importText(t, acme.TenantClient, "disk", client.IfMatch(`"vm-1"`)); err == nil || taken.Load() != 0 {
		t.Errorf("the host took %d files: %v", taken.Load(), err)
	}
}

func TestOnlyAnOperatorIsToldAHostsRoom(t *testing.T) {
	c, acme, host := withStoppedGuest(t)
	host.HandleFunc(bulk.UploadPath, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusRequestEntityTooLarge)
		_ = json.NewEncoder(w).Encode(bulk.Error{Message: "the file is over the limit of 24GiB"})
	})
	refusal(t, errOf(importText(t, c.Operator.Tenant(acme.ID), "disk")), client.CodeNoCapacity, "24GiB")
	if told := refusal(t, errOf(importText(t, acme.TenantClient, "disk")), client.CodeNoCapacity); strings.Contains(told.Message, "24GiB") {
		t.Errorf("the tenant was told %q", told.Message)
	}
}

func TestALimitedTokenReplacesTheDisksOfItsOwnVMsAlone(t *testing.T) {
	for name, replace := range map[string]func(*testing.T, *client.TenantClient) (*client.Change, error){
		"import": func(t *testing.T, by *client.TenantClient) (*client.Change, error) { return importText(t, by, "disk") },
		"reset": func(t *testing.T, by *client.TenantClient) (*client.Change, error) {
			return by.ResetDisk(t.Context(), "db")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, acme, host := withStoppedGuest(t)
			takeUploads(host)
			limited, other := limitedToDB(t, c, acme), &client.Member{Group: "default", VM: "db"}
			must(acme.Change(t.Context(), []client.Edit{{AddMember: other}}))
			if _, err := replace(t, limited); err == nil || len(must(client.All(acme.Disks(t.Context())))) != 1 {
				t.Errorf("a VM that is also in another group gave %v", err)
			}
			must(acme.Change(t.Context(), []client.Edit{{RemoveMember: other}}))
			if _, err := replace(t, limited); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestEachEditAfterAResetNamesItsOwnVM(t *testing.T) {
	_, acme, _ := withStoppedGuest(t)
	web := must(acme.Change(t.Context(), []client.Edit{{CreateVM: &client.VMSpec{Name: "web", Image: "debian"}}})).Results[0].VM
	results := must(acme.Change(t.Context(), []client.Edit{{ResetDisk: "db"}, {StopVM: "web"}})).Results
	if results[0].VM == "" || results[0].VM == web || results[1].VM != web {
		t.Errorf("web is %s, and the results are %+v", web, results)
	}
}
