package api_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestNoVMIsCalledRunningOnAHostThatIsNotHeard(t *testing.T) {
	c, acme := withVM(t)
	const why = "do not hear its host"
	if got := send(t, c, acme.Token.Secret, "POST /v1/tenants/self/groups/web/rules", `{"direction":"egress","protocol":"any","cidr":"0.0.0.0/0"}`); got.err.Code != "" {
		t.Fatal(got.body)
	}
	for _, unheard := range []bool{true, false} {
		c.Set(apitest.Faults{HostsUnheard: unheard})
		for _, request := range []string{"GET vms/a", "GET vms?state=unreachable", "GET explain?from=a&to=192.0.2.1&traffic=udp/9", "POST vms/a/start"} {
			got := send(t, c, acme.Token.Secret, strings.Replace(request, " ", " /v1/tenants/self/", 1), "")
			if strings.Contains(got.body, why) != unheard || (got.err.Code == client.CodeVMFailed) != (unheard && strings.HasPrefix(request, "POST")) {
				t.Errorf("with unheard %v, %s got %s", unheard, request, got.body)
			}
		}
	}
}

func TestAWaitTooShortToHearAHostDoesNotFailItsVM(t *testing.T) {
	c, acme := withVM(t)
	c.Set(apitest.Faults{HostsUnheard: true})
	if got := send(t, c, acme.Token.Secret, "POST /v1/tenants/self/vms/a/start?timeout=200ms", ""); got.err.Code != client.CodeWaitTimeout {
		t.Errorf("got %s", got.body)
	}
	// A client that shows progress still learns of a host that stays silent.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	refusal(t, errOf(acme.Change(ctx, []client.Edit{{StartVM: "a"}}, client.OnProgress(func(*client.Change) {}))), client.CodeVMFailed)
}
