package api_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// BenchmarkOneChange times one revocation at a time, until it is enforced on six hosts, by each way of asking.
// The ways take turns, so that a busy machine slows them alike. Each figure is a median.
func BenchmarkOneChange(b *testing.B) {
	c, ctx := startCluster(b, 6), b.Context()
	tenant := must(c.Client.CreateTenant(ctx, client.TenantSpec{Name: "acme"})).ID
	token := must(c.Client.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: tenant}))
	a, config := c.Access.WithToken(token.Secret), filepath.Join(b.TempDir(), "acme.json")
	if err := a.Save(config); err != nil {
		b.Fatal(err)
	}
	acme := must(a.Client()).Tenant(client.Self)
	for range 24 {
		must(acme.CreateVM(ctx, client.VMSpec{}))
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(a.CA))
	open := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}}

	const line = "ingress tcp/22 from default"
	edits := []client.Edit{{RemoveRule: &client.RemoveRule{Group: "default", Rule: new(rule(line))}}}
	post := func(over *http.Client, turn int) {
		to := "https://" + c.Controllers[turn%len(c.Controllers)].Listen.API + "/v1/tenants/self/changes"
		req := must(http.NewRequestWithContext(ctx, http.MethodPost, to, bytes.NewReader(must(json.Marshal(client.ChangeRequest{Edits: edits})))))
		req.Header = http.Header{"Authorization": {"Bearer " + a.Token}, "Idempotency-Key": {rand.Text()}}
		resp, err := over.Do(req)
		if err != nil {
			b.Fatal(err)
		}
		defer resp.Body.Close()
		if body := must(io.ReadAll(resp.Body)); resp.StatusCode != http.StatusOK {
			b.Fatalf("%s", body)
		}
	}
	run := func(args string) {
		if out, err := exec.CommandContext(ctx, c.Hosts[0].Binary, append([]string{"--config", config}, strings.Fields(args)...)...).CombinedOutput(); err != nil {
			b.Fatalf("%v: %s", err, out)
		}
	}
	took := map[string][]time.Duration{}
	measure := func(name string, do func()) {
		began := time.Now()
		do()
		took[name] = append(took[name], time.Since(began))
	}
	revoke := func(name string, do func()) {
		must(acme.AddRule(ctx, "default", rule(line)))
		measure(name, do)
	}
	for turn := 0; b.Loop(); turn++ {
		revoke("http", func() { post(open, turn) })
		revoke("client", func() { must(acme.Change(ctx, edits)) })
		revoke("new-http", func() {
			fresh := &http.Client{Transport: open.Transport.(*http.Transport).Clone()}
			defer fresh.CloseIdleConnections()
			post(fresh, 0)
		})
		revoke("new-client", func() {
			fresh := must(a.Client())
			defer fresh.Close()
			must(fresh.Tenant(client.Self).Change(ctx, edits))
		})
		revoke("cli", func() { run("rule remove default " + line) })
		measure("cli-start", func() { run("--version") })
	}
	b.ReportMetric(0, "ns/op")
	for name, times := range took {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-ms")
	}
}
