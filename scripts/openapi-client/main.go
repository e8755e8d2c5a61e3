//go:build ignore

// This program uses a client that oapi-codegen made from the OpenAPI document, and none of
// Palisade's own code, to create a VM and revoke a rule. check.sh builds and runs it.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
)

func main() {
	var config struct {
		Endpoints []string
		CA, Token string
	}
	must(0, json.Unmarshal(must(os.ReadFile(os.Getenv("PALISADE_CONFIG"))), &config))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(config.CA))
	api := must(NewClientWithResponses("https://"+strings.TrimPrefix(config.Endpoints[0], "https://"),
		WithHTTPClient(&http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}),
		WithRequestEditorFn(func(_ context.Context, r *http.Request) error {
			r.Header.Set("Authorization", "Bearer "+config.Token)
			return nil
		})))
	ctx := context.Background()

	tenant := must(api.CreateTenantWithResponse(ctx, nil, TenantSpec{Name: "generated"}))
	expect("create a tenant", tenant.JSON200 != nil, tenant.Body)
	id := tenant.JSON200.Id

	created := must(api.CreateVmWithResponse(ctx, id, nil, VMSpec{Name: new("a")}))
	expect("create a VM", created.JSON200 != nil, created.Body)
	vm := must(api.GetVmWithResponse(ctx, id, "a"))
	expect("find it running", vm.JSON200 != nil && vm.JSON200.State == "running", vm.Body)

	allowed := func() (bool, []byte) {
		e := must(api.ExplainWithResponse(ctx, id, &ExplainParams{From: "192.0.2.1", To: "a", Traffic: "tcp/443"}))
		return e.JSON200.Allowed, e.Body
	}
	added := must(api.AddRuleWithResponse(ctx, id, "default", nil, Rule{Direction: "ingress", Protocol: "tcp", Ports: new("443"), Cidr: new("0.0.0.0/0")}))
	open, why := allowed()
	expect("add a rule", added.JSON200 != nil && open, append(added.Body, why...))

	rule := *(*added.JSON200.Results)[0].Rule
	revoked := must(api.RemoveRuleWithResponse(ctx, id, "default", rule, nil))
	open, why = allowed()
	expect("revoke it", revoked.JSON200 != nil && revoked.JSON200.Stage == "enforced" && !open, append(revoked.Body, why...))

	again := must(api.RemoveRuleWithResponse(ctx, id, "default", rule, nil))
	expect("read an error", again.JSONDefault != nil && again.JSONDefault.Code == "not_found", again.Body)
}

func expect(step string, ok bool, body []byte) {
	if !ok {
		fmt.Printf("FAILED to %s: %s\n", step, body)
		os.Exit(1)
	}
	fmt.Println("ok:", step)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
