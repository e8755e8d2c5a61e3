package api_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestAlertsUseMetricsThatExist(t *testing.T) {
	c, _ := withVM(t)
	c.FindSlow("host-1")
	metrics := send(t, c, c.Access.Token, "GET /metrics", "").body
	names := regexp.MustCompile(`palisade_\w+`).FindAllString(string(must(os.ReadFile("../../../packaging/alerts.yml"))), -1)
	for _, name := range names {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("no metric is called %s", name)
		}
	}
	if len(names) == 0 {
		t.Error("the alerts use no metric")
	}
}

func TestAChangeThatNobodyWaitsForIsTimed(t *testing.T) {
	c, acme := withVM(t) // three changes so far: the pool, the group and the VM
	c.Set(apitest.Faults{HostsSilent: true})
	must(acme.DeleteVM(t.Context(), "a", client.NoWait()))
	if metrics := send(t, c, c.Access.Token, "GET /metrics", "").body; !strings.Contains(metrics, "palisade_time_to_enforced_seconds_count 3\n") ||
		!strings.Contains(metrics, `palisade_addresses{state="waiting"} 1`) {
		t.Fatalf("before it is enforced, the metrics are\n%s", metrics)
	}
	c.Set(apitest.Faults{})
	for timed, giveUp := 0, time.Now().Add(time.Minute); timed != 4; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("the series has %d changes", timed)
		}
		timed = 0
		for _, p := range must(c.Operator.Latency(t.Context())).Points {
			timed += p.Count
		}
	}
}
