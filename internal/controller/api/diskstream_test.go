package api_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// withStoppedGuest has the VM db, whose disk of 100 MiB is on a host that the mux plays.
// Its tests do not run beside the floods of others, which can use up the time for the handshake with that host.
func withStoppedGuest(t *testing.T) (*apitest.Cluster, *apitest.Tenant, *http.ServeMux) {
	c, host, ctx := apitest.Start(t), http.NewServeMux(), t.Context()
	c.AddDiskHost(t, "guests", host)
	must(c.Operator.AddImage(ctx, client.Image{Name: "debian", URL: "https://images.example/d", SHA256: strings.Repeat("ab", 32)}))
	acme := c.NewTenant("acme")
	must(acme.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: "db", Image: "debian"}}}))
	disk, _ := id.ParseDisk(string(must(client.All(acme.Disks(ctx)))[0].ID))
	c.ReportDisk("guests", vm.DiskStatus{ID: disk, Condition: vm.DiskPresent, Generation: 1, SizeMiB: 100})
	must(acme.Change(ctx, []client.Edit{{StopVM: "db"}}))
	return c, acme, host
}

func TestAnExportThatIsCutShortIsAnError(t *testing.T) {
	_, acme, host := withStoppedGuest(t)
	host.HandleFunc(bulk.ExportPath, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "2000000")
		_, _ = w.Write(make([]byte, 1000000))
	})
	if err := acme.ExportDisk(t.Context(), "db", io.Discard); err == nil || !strings.Contains(err.Error(), "broke off") {
		t.Error(err)
	}
}

func TestAnExportAsksForNoOlderCopyThanTheLogKnows(t *testing.T) {
	_, acme, host := withStoppedGuest(t)
	var asked atomic.Value
	host.HandleFunc(bulk.ExportPath, func(w http.ResponseWriter, r *http.Request) {
		var request bulk.DiskRequest
		_ = json.Unmarshal([]byte(r.URL.Query().Get(bulk.RequestParameter)), &request)
		asked.Store(request.Generation)
		_, _ = w.Write([]byte("disk"))
	})
	if err := acme.ExportDisk(t.Context(), "db", io.Discard); err != nil || asked.Load() != vm.Generation(1) {
		t.Errorf("it asked for generation %v: %v", asked.Load(), err)
	}
}

func TestOnlyASalvageAsksTheHostToPassOverDamage(t *testing.T) {
	_, acme, host := withStoppedGuest(t)
	host.HandleFunc(bulk.ExportPath, func(w http.ResponseWriter, r *http.Request) {
		var request bulk.DiskRequest
		_ = json.Unmarshal([]byte(r.URL.Query().Get(bulk.RequestParameter)), &request)
		_ = json.NewEncoder(w).Encode(request.Salvage)
	})
	var asked strings.Builder
	if plain, salvage := acme.ExportDisk(t.Context(), "db", &asked), acme.SalvageDisk(t.Context(), "db", &asked); asked.String() != "false\ntrue\n" {
		t.Errorf("the host was asked %q: %v, %v", asked.String(), plain, salvage)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestAnExportEndsWithItsToken(t *testing.T) {
	c, acme, host := withStoppedGuest(t)
	const blocks = 1000
	host.HandleFunc(bulk.ExportPath, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "65536000")
		for i := 0; i < blocks && r.Context().Err() == nil; i++ {
			_, _ = w.Write(make([]byte, 65536))
			time.Sleep(10 * time.Millisecond)
		}
	})
	revoked := false
	err := acme.ExportDisk(t.Context(), "db", writerFunc(func(p []byte) (int, error) {
		if revoked {
			return len(p), nil
		}
		revoked = true
		return len(p), c.Operator.RevokeToken(t.Context(), acme.Token.ID)
	}))
	if err == nil || !strings.Contains(err.Error(), "broke off") {
		t.Errorf("with a revoked token the export gave %v", err)
	}
}

func TestATokenOfOtherGroupsNeitherExportsNorImports(t *testing.T) {
	c, acme, _ := withStoppedGuest(t)
	must(acme.Change(t.Context(), []client.Edit{{CreateGroup: &client.GroupSpec{Name: "web"}}}))
	token := must(c.Operator.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleTenant, Tenant: acme.ID, Groups: []client.GroupID{"web"}}))
	for _, method := range []string{"GET", "PUT"} {
		if got := send(t, c, token.Secret, method+" /v1/tenants/self/vms/db/disk", ""); got.status != http.StatusForbidden {
			t.Errorf("%s gave %d %s", method, got.status, got.body)
		}
	}
}

func TestOnlyAWholeUploadWithinTheQuotaIsStaged(t *testing.T) {
	c, acme, host := withStoppedGuest(t)
	ctx, file := t.Context(), bytes.Repeat([]byte("disk"), 2<<20)
	must(c.Operator.Tenant(acme.ID).SetQuota(ctx, client.Quota{DiskMiB: new(150)}))
	var size, discards atomic.Int64
	host.HandleFunc(bulk.UploadPath, func(w http.ResponseWriter, r *http.Request) {
		var request bulk.UploadRequest
		_ = json.Unmarshal([]byte(r.URL.Query().Get(bulk.RequestParameter)), &request)
		if got, err := io.ReadAll(r.Body); err == nil && (!bytes.Equal(got, file) || request.MaxSize != 150<<20) {
			t.Errorf("the host took %d bytes for the whole file, with the limit %d", len(got), request.MaxSize)
		}
		_ = json.NewEncoder(w).Encode(bulk.Uploaded{Size: size.Load()})
	})
	host.HandleFunc(bulk.DiscardPath, func(http.ResponseWriter, *http.Request) { discards.Add(1) })
	upload := func(sizeMiB int64, from io.Reader) (disks int, _ error) {
		size.Store(sizeMiB << 20)
		_, err := acme.ImportDisk(ctx, "db", client.DiskImport{File: from}, client.NoWait())
		return len(must(client.All(acme.Disks(ctx)))), err
	}
	if disks, err := upload(120, io.MultiReader(bytes.NewReader(file[:5<<20]), iotest.ErrReader(io.ErrClosedPipe))); err == nil || disks != 1 {
		t.Errorf("half a file gave %d disks: %v", disks, err)
	}
	if disks, err := upload(151, bytes.NewReader(file)); client.CodeOf(err) != client.CodeQuota || disks != 1 || discards.Load() != 1 {
		t.Errorf("a disk over the quota gave %d disks and %d discards: %v", disks, discards.Load(), err)
	}
	if disks, err := upload(150, bytes.NewReader(file)); err != nil || disks != 2 {
		t.Errorf("a sound file gave %d disks: %v", disks, err)
	}
}
