package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestNoVMIsCalledRunningOnAHostThatIsNotHeard(t *testing.T) {
	c, acme := withVM(t)
	const why = "has not lately said"
	if got := send(t, c, acme.Token.Secret, "POST /v1/tenants/self/groups/web/rules", `{"direction":"egress","protocol":"any","cidr":"0.0.0.0/0"}`); got.err.Code != "" {
		t.Fatal(got.body)
	}
	for _, unheard := range []bool{true, false} {
		c.Set(apitest.Faults{HostsUnheard: unheard})
		for _, request := range []string{"GET vms/a", "GET vms?state=unknown", "GET explain?from=a&to=192.0.2.1&traffic=udp/9"} {
			got := send(t, c, acme.Token.Secret, strings.Replace(request, " ", " /v1/tenants/self/", 1), "")
			if strings.Contains(got.body, why) != unheard {
				t.Errorf("with unheard %v, %s got %s", unheard, request, got.body)
			}
		}
	}
}

func TestAnUnknownVMSaysWhatWasLastKnown(t *testing.T) {
	c, acme := withVM(t)
	c.Set(apitest.Faults{HostsUnheard: true})
	if v := must(acme.VM(t.Context(), "a")); v.State != client.VMUnknown || v.LastReport != client.VMRunning || *v.HeardAgoMS != time.Minute.Milliseconds() {
		t.Errorf("it is %+v", v)
	}
}

func TestAHostThatIsNotHeardNeitherFailsAWaitNorEndsIt(t *testing.T) {
	c, acme := withVM(t)
	wait := "POST /v1/tenants/self/vms/a/start?timeout=20ms"
	// The VM was last reported as running, which is enough while its host is heard.
	c.Set(apitest.Faults{HostsSilent: true})
	if got := send(t, c, acme.Token.Secret, wait, ""); got.err.Code != "" {
		t.Errorf("with its host heard, got %s", got.body)
	}
	c.Set(apitest.Faults{HostsUnheard: true, HostsSilent: true})
	if got := send(t, c, acme.Token.Secret, wait, ""); got.err.Code != client.CodeWaitTimeout || len(got.err.Change.PendingVMs) != 1 {
		t.Errorf("got %s", got.body)
	}
	c.Set(apitest.Faults{})
	if got := send(t, c, acme.Token.Secret, wait, ""); got.err.Code != "" {
		t.Errorf("got %s", got.body)
	}
}
