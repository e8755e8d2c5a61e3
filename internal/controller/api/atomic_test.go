package api_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestQuotaChangesThatOverlapAreBothKept(t *testing.T) {
	c, _ := withWeb(t)
	ctx, acme := t.Context(), c.Operator.Tenant("acme")
	var held *apply.Command // has read the quotas, and is still on its way to the log
	c.Set(apitest.Faults{Instead: func(cmd *apply.Command) *apply.Command {
		held = cmd
		return &apply.Command{}
	}})
	send(t, c, c.Access.Token, "PATCH /v1/tenants/acme/quota", `{"vms": 0}`)
	c.Set(apitest.Faults{})
	must(acme.SetQuota(ctx, client.Quota{Groups: new(8)}))
	must(c.Submit(ctx, held))
	if q := must(acme.Get(ctx)).Quota; *q.VMs != 0 || *q.Groups != 8 {
		t.Errorf("the quota is %d VMs and %d groups", *q.VMs, *q.Groups)
	}
}

func TestATenantsVMsAreDeletedOnlyIfAsked(t *testing.T) {
	c, acme := withVM(t)
	refusal(t, errOf(c.Operator.Tenant("acme").Delete(t.Context())), client.CodeInUse, "has VMs")
	for _, query := range []string{"?if_empty=false", "?with_vms=false", "?with_vms=true&if_empty=true"} {
		if got := send(t, c, c.Access.Token, "DELETE /v1/tenants/acme"+query, ""); got.err.Code != client.CodeInUse {
			t.Errorf("%s got %s", query, got.body)
		}
	}
	must(acme.VM(t.Context(), "a"))
	must(c.Operator.Tenant("acme").DeleteWithVMs(t.Context()))
}

func TestIfMatchSeesMembersThatComeAndGoWithTheirVM(t *testing.T) {
	_, acme := withWeb(t)
	ctx := t.Context()
	for _, edit := range []client.Edit{{CreateVM: &client.VMSpec{Name: "db", Groups: []client.GroupID{"web"}}}, {DeleteVM: "db"}} {
		etag := must(acme.Export(ctx)).ETag
		must(acme.Change(ctx, []client.Edit{edit}))
		refusal(t, errOf(acme.Apply(ctx, "groups: {web: {rules: [ingress any from 0.0.0.0/0]}}", client.IfMatch(etag))), client.CodeStale)
	}
}

func TestAReplayIsAboutTheTenantThatHadTheName(t *testing.T) {
	c, first := withWeb(t)
	ctx, acme := t.Context(), c.Operator.Tenant("acme")
	must(acme.DeleteWithVMs(ctx, client.IdempotencyKey("k")))
	must(c.Operator.CreateTenant(ctx, client.TenantSpec{Name: "acme"}))
	again := send(t, c, c.Access.Token, "DELETE /v1/tenants/acme?with_vms=true", "", "Idempotency-Key", "k")
	if again.err.Code != client.CodeAlreadyApplied || again.err.Change.Tenant != first.ID {
		t.Errorf("got %s, and the deleted tenant was %s", again.body, first.ID)
	}
}

func TestARepeatedDeletionOfATenantWaits(t *testing.T) {
	for name, nameTaken := range map[string]bool{"name free": false, "name taken": true} {
		t.Run(name, func(t *testing.T) {
			c, acme := withVM(t)
			ctx, byName, key := t.Context(), c.Operator.Tenant("acme"), client.IdempotencyKey("k")
			c.Set(apitest.Faults{HostsSilent: true})
			// The deletion then has nothing of its own for hosts to learn.
			must(acme.Change(ctx, []client.Edit{{DeleteVM: "a"}}, client.NoWait()))
			first := must(byName.DeleteWithVMs(ctx, key, client.NoWait()))
			if nameTaken {
				must(c.Operator.CreateTenant(ctx, client.TenantSpec{Name: "acme"}))
			}
			heldUp := false
			done := must(byName.DeleteWithVMs(ctx, key, client.OnProgress(func(change *client.Change) {
				if change.Progress != nil {
					heldUp = true
					c.Set(apitest.Faults{})
				}
			})))
			if !heldUp || !done.Done() || done.Version != first.Version {
				t.Errorf("held up: %v; got %+v", heldUp, done)
			}
		})
	}
}

func TestAMembershipHeedsTheGroupsETagOrTheVMs(t *testing.T) {
	c, acme := withWeb(t)
	ctx := t.Context()
	must(acme.Change(ctx, []client.Edit{{CreateGroup: &client.GroupSpec{Name: "cache"}}, {CreateVM: &client.VMSpec{Name: "db"}}}))
	oldGroup, oldVM := must(acme.Group(ctx, "cache")).ETag, must(acme.VM(ctx, "db")).ETag
	must(acme.AddRule(ctx, "cache", rule("ingress any from 0.0.0.0/0")))
	newGroup := must(acme.Group(ctx, "cache")).ETag
	for i, try := range [][3]string{{"PUT", oldGroup, "precondition_failed"}, {"PUT", oldVM}, {"DELETE", oldVM, "precondition_failed"}, {"DELETE", newGroup}} {
		if got := send(t, c, acme.Token.Secret, try[0]+" /v1/tenants/self/groups/cache/members/db", "", "If-Match", try[1]); string(got.err.Code) != try[2] {
			t.Errorf("%d, %q: got %s", i, try, got.body)
		}
	}
}

// Release 0.3.0 kept no tenant with an answer, and no release does once a long answer is lost.
func TestAReplayThatDoesNotKnowItsTenantNamesNone(t *testing.T) {
	c, _ := withWeb(t)
	server := api.New(forgetsTenants{c.Backend}, api.Options{History: c.History})
	ask := func() (answer client.Error) {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/tenants/acme/changes", strings.NewReader(`{"edits":[{"create_group":{"name":"db"}}]}`))
		r.Header = http.Header{"Authorization": {"Bearer " + c.Access.Token}, "Idempotency-Key": {"k"}}
		w := httptest.NewRecorder()
		server.ServeHTTP(w, r)
		must(0, json.Unmarshal(w.Body.Bytes(), &answer))
		return answer
	}
	ask()
	must(c.Operator.Tenant("acme").DeleteWithVMs(t.Context()))
	c.NewTenant("acme")
	if again := ask(); again.Code != client.CodeAlreadyApplied || again.Change.Tenant != "" {
		t.Errorf("the replay is %+v, about %+v", again, again.Change)
	}
}

type forgetsTenants struct{ api.Backend }

func (b forgetsTenants) Submit(ctx context.Context, c *apply.Command) (model.Result, error) {
	result, err := b.Backend.Submit(ctx, c)
	result.Tenant = id.Fleet
	return result, err
}
