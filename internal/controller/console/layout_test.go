package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestANarrowWindowKeepsThePlaceInAListAndItsButtonsClear(t *testing.T) {
	t.Parallel()
	b, cluster := newBrowser(t), apitest.Start(t)
	acme := cluster.NewTenant("acme")
	var groups []client.Edit
	for i := range 60 {
		groups = append(groups, client.Edit{CreateGroup: &client.GroupSpec{Name: fmt.Sprint("group-", i)}})
	}
	apitest.Must(acme.Change(t.Context(), groups))
	b.open(cluster, "/tenants/acme/groups", acme.Token.Secret)
	b.seeCount("tbody tr", 50)
	const row = `document.querySelectorAll("tbody tr")[20]`
	evaluate[bool](b, `addEventListener("scroll", () => (window.scrolled = true)), !scrollBy(0, %s.getBoundingClientRect().top - 5)`, row)
	b.await("the scroll", func() bool { return evaluate[bool](b, "window.scrolled === true") })
	b.do(chromedp.EmulateViewport(380, 700))
	b.await("the same row uppermost", func() bool {
		return evaluate[bool](b, "innerWidth === 380 && Math.abs(%s.getBoundingClientRect().top - 5) < 2", row)
	})

	cluster.Set(apitest.Faults{HostsSilent: true})
	b.click("New group")
	b.fill("name", "a-name-that-is-long-enough-to-take-two-lines")
	b.clickIn("dialog", "Create")
	b.seeCount("#activity li", 1)
	want(t, "the activity covers the pager at the end of the page", evaluate[bool](b, `scrollTo(0, 1e6),
		document.querySelector(".pager").getBoundingClientRect().bottom > document.querySelector("#activity li").getBoundingClientRect().top`), false)
}

func TestAChartsMidpointIsHalfItsSpan(t *testing.T) {
	t.Parallel()
	b, cluster := newBrowser(t), apitest.Start(t)
	b.open(cluster, "/tenants", cluster.Access.Token)
	b.see("h1", "Tenants")
	evaluate[bool](b, `!import("./chart.js").then(({ latencyChart }) => {
		const points = [{ at: new Date(0).toISOString(), count: 1, p50_ms: 1, p99_ms: 1 }];
		window.labels = latencyChart({ points, now: 200_000 })[0].textContent;
	})`)
	b.await("its labels", func() bool { return evaluate[bool](b, `/4 min ago2 min agonow$/.test(window.labels)`) })
}
