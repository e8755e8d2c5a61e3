package console_test

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestASlowAnswerFadesAPanelAndDelaysNoOther(t *testing.T) {
	b, cluster := newBrowser(t), apitest.Start(t)
	b.open(cluster, "/", cluster.Access.Token)
	b.see("main", "Healthy")
	// One answer about the status arrives, and is kept from the page until the test lets it go.
	evaluate[bool](b, `{
		const real = fetch;
		window.fetch = async (url, options) => {
			const answer = await real(url, options);
			if (!url.includes("/status") || window.release) return answer;
			const body = await answer.json();
			await new Promise((resolve) => (window.release = resolve));
			return Response.json(body);
		};
		true
	}`)
	b.see(".stale", "Healthy")
	b.see(".error", " s old")
	cluster.Set(apitest.Faults{HostsSilent: true})
	evaluate[bool](b, "!release()")
	released := time.Now()
	b.see(".live > div:not(.stale)", "Needs attention")
	if took := time.Since(released); took > 30*time.Second {
		t.Errorf("after a slow answer, the next took %v", took)
	}
}
