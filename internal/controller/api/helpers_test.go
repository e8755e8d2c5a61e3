package api_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

func must[T any](v T, err error) T { return apitest.Must(v, err) }

// answer is a response as curl would show it.
type answer struct {
	status int
	header http.Header
	body   string
	err    client.Error
}

// send makes one request, with no retry. headers alternate names and values.
func send(t testing.TB, c *apitest.Cluster, token, request, body string, headers ...string) answer {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	req := must(http.NewRequestWithContext(t.Context(), method, c.HTTP.URL+path, strings.NewReader(body)))
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := c.HTTP.Client().Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	a := answer{status: resp.StatusCode, header: resp.Header}
	if strings.Contains(path, "/events") { // which have no end
		a.body = must(bufio.NewReader(resp.Body).ReadString('\n'))
	} else {
		a.body = string(must(io.ReadAll(resp.Body)))
	}
	if a.status >= http.StatusBadRequest {
		if err := json.Unmarshal([]byte(a.body), &a.err); err != nil || a.err.Code == "" || a.err.RequestID == "" || a.err.Status != a.status {
			t.Fatalf("%s: the %d is not in the API's form: %s", request, a.status, a.body)
		}
	}
	return a
}

// refusal checks an error's code and words.
func refusal(t *testing.T, err error, code client.Code, words ...string) client.Error {
	t.Helper()
	e, ok := errors.AsType[*client.Error](err)
	if !ok || e.Code != code {
		t.Fatalf("got %q (%v), want %q", client.CodeOf(err), err, code)
	}
	for _, word := range words {
		if !strings.Contains(e.Error(), word) {
			t.Errorf("%q does not say %q", e, word)
		}
	}
	return *e
}

func errOf[T any](_ T, err error) error { return err }

func rule(line string) client.Rule {
	r, err := ruletext.Parse(line)
	if err != nil {
		panic(err)
	}
	return r
}

func group(name string, lines ...string) client.GroupSpec {
	spec := client.GroupSpec{Name: name}
	for _, line := range lines {
		spec.Rules = append(spec.Rules, rule(line))
	}
	return spec
}

func wantRules(t *testing.T, tenant *apitest.Tenant, g client.GroupID, want ...string) {
	t.Helper()
	var got []string
	for _, r := range must(tenant.Group(t.Context(), g)).Rules {
		got = append(got, ruletext.Format(r))
	}
	slices.Sort(got)
	if !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("group %s has the rules %q, want %q", g, got, want)
	}
}
