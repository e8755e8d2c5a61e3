package api_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

// Sending a request again after its answer is, to a controller, the same as an older attempt that arrives late.
func TestALateAttemptCannotOverturnARefusal(t *testing.T) {
	c, acme := withWeb(t)
	ctx := t.Context()
	for _, test := range []struct {
		request, body string
		cure          func()
	}{
		{"POST /v1/tenants/acme/vms", `{"groups": ["db"]}`, func() { must(acme.CreateGroup(ctx, group("db"))) }},
		// These are refused before they reach the state machine.
		{"POST /v1/tenants/acme/vms", `{"host": "new"}`, func() { c.AddHost("new") }},
		{"POST /v1/hosts/newer/cordon", "", func() { c.AddHost("newer") }},
		{"POST /v1/tenants/late/groups", `{"name": "db"}`, func() { must(c.Operator.CreateTenant(ctx, client.TenantSpec{Name: "late"})) }},
	} {
		attempt := func(key string) answer {
			return send(t, c, c.Access.Token, test.request, test.body, "Idempotency-Key", key+test.request+test.body)
		}
		first := attempt("a")
		test.cure()
		if late, fresh := attempt("a"), attempt("b"); first.err.Code != client.CodeNotFound || late.err.Code != first.err.Code || fresh.err.Code != "" {
			t.Errorf("%s got %s, then %s, and under a new key %s", test.request, first.body, late.body, fresh.body)
		}
	}
}

func TestALateApplyUndoesNothing(t *testing.T) {
	_, acme := withWeb(t)
	ctx := t.Context()
	const file = "groups: {web: {rules: [ingress any from web]}}"
	keys := []string{"changes the policy", "has nothing to change"}
	var first []*client.Change
	for _, key := range keys {
		first = append(first, must(acme.Apply(ctx, file, client.IdempotencyKey(key))))
	}
	must(acme.Apply(ctx, "groups: {web: {rules: []}}"))
	for i, key := range keys {
		if late := must(acme.Apply(ctx, file, client.IdempotencyKey(key))); late.Version != first[i].Version {
			t.Errorf("the apply that %s answered version %d, then %d", key, first[i].Version, late.Version)
		}
	}
	wantRules(t, acme, "web")
}

func TestAWriteThatWasAppliedIsNotCalledRefused(t *testing.T) {
	c, acme := withWeb(t)
	ctx := t.Context()
	opts := []client.WriteOption{client.IdempotencyKey("k"), client.IfMatch(must(acme.Export(ctx)).ETag)}
	first := must(acme.Apply(ctx, "groups: {db: {}}", opts...))
	must(acme.CreateGroup(ctx, group("later")))
	again, err := acme.Apply(ctx, "groups: {db: {}}", opts...)
	refusal(t, err, client.CodeAlreadyApplied)
	if again.Version != first.Version || !must(c.Operator.Wait(ctx, again)).Done() {
		t.Errorf("the apply answered %+v, then %+v", first, again)
	}
}

func TestAReplayNamesTheOriginalVM(t *testing.T) {
	_, acme := withWeb(t)
	create := client.Edit{CreateVM: &client.VMSpec{Name: "a"}}
	edits := []client.Edit{create, {StopVM: "a"}, {StartVM: "a"}, {RebootVM: "a"}, {DeleteVM: "a"}, create}
	var answers [2][]client.EditResult
	for round := range answers {
		for i := range edits {
			answers[round] = append(answers[round], must(acme.Change(t.Context(), edits[i:i+1], client.IdempotencyKey(fmt.Sprint(i)))).Results...)
		}
	}
	if !reflect.DeepEqual(answers[0], answers[1]) || answers[0][1].VM != answers[0][0].VM {
		t.Errorf("the answers were %v, then %v", answers[0], answers[1])
	}
}

func TestAnOutdatedAttemptIsSentAgain(t *testing.T) {
	c, acme := withWeb(t)
	create := func(name string, headers ...string) answer {
		return send(t, c, acme.Token.Secret, "POST /v1/tenants/self/groups", `{"name": "`+name+`"}`, append(headers, "Idempotency-Key", name)...)
	}
	for i := range 20 {
		create(fmt.Sprint("g", i))
	}
	read := send(t, c, acme.Token.Secret, "GET /v1/whoami", "").header.Get(client.VersionHeader)
	old := create("db", client.VersionHeader, "0")
	if got := old.header.Get(client.VersionHeader); got != read {
		t.Errorf("a read was dated %q and the refusal after it %q: it should not have reached the log", read, got)
	}
	if again := create("db", client.VersionHeader, old.header.Get(client.VersionHeader)); old.err.Code != client.CodeOutdated || again.err.Code != "" {
		t.Errorf("got %s, then %s", old.body, again.body)
	}
	if replay := create("db", client.VersionHeader, "0"); replay.err.Code != "" {
		t.Errorf("a key that is remembered got %s", replay.body)
	}
	fresh := must(client.New(client.Config{Endpoints: []string{c.HTTP.URL}, Token: acme.Token.Secret, HTTPClient: c.HTTP.Client()}))
	must(fresh.Tenant(client.Self).CreateGroup(t.Context(), group("from-a-new-client")))
}
