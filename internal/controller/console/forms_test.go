package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/when"
)

// submit sets a field as a picker would, and sends its form.
func (b *browser) submit(field, value string) {
	evaluate[bool](b, `{
		const field = document.querySelector("input[name=%s]");
		field.value = %q;
		field.dispatchEvent(new Event("input", {bubbles: true}));
		!field.form.requestSubmit()
	}`, field, value)
}

func (b *browser) seeAddress(part string) {
	b.t.Helper()
	b.await(part+" in the address", func() bool { return strings.Contains(evaluate[string](b, "location.hash"), part) })
}

func TestFormsTakeWhatThePagesShow(t *testing.T) {
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "web", Labels: map[string]string{"tier": "last", "env": "prod"}}))
	apitest.Must(cluster.Operator.Tenant(acme.ID).CreateVM(ctx, client.VMSpec{Name: "app"}))
	opened := apitest.Must(acme.AddRule(ctx, "default", client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "22", CIDR: "192.0.2.0/24"}))
	check(t, cluster.Operator.RevokeToken(ctx, acme.Token.ID))

	b.open(cluster, "/tenants/acme/history", cluster.Access.Token)
	const rule = "tbody tr:nth-child(2)"
	b.see(rule, "tcp/22")
	shown := b.text(rule + " time")
	b.submit("until", shown)
	b.seeAddress("until=2")
	b.see("tbody", "tcp/22")
	b.submit("token", "acme-admin") // revoked
	b.seeAddress("token=acme-admin")
	b.seeCount("tbody tr", 2)
	b.submit("token", "first-operator") // not the tenant's
	b.seeAddress("token=first-operator")
	b.see("tbody", "create VM app")
	b.click("first-operator")
	b.seeAddress("history?token=tok")
	b.see("tbody", "create VM app")

	const flow = "/tenants/acme/explain?from=192.0.2.1&to=web&traffic=tcp/22"
	b.visit(fmt.Sprintf("%s&at=%d", flow, opened.Version-1))
	b.see(".verdict", "Denied")
	b.submit("to", "app")
	b.seeAddress(fmt.Sprintf("to=app&traffic=tcp%%2F22&at=%d", opened.Version-1))
	b.see(".verdict", "Denied")
	b.submit("at", shown)
	b.see(".verdict", "Allowed", "in the past")
	b.see("main", "cannot tell whether the hosts were up")

	apitest.Must(cluster.Operator.Tenant(acme.ID).Change(ctx, []client.Edit{{StopVM: "web"}}))
	b.visit(flow)
	b.see(".verdict", "Allowed", "a VM is in the way")

	b.visit("/tenants/acme/vms")
	b.see("table", "app")
	b.submit("label", "tier=last, env")
	b.seeAddress("label=")
	b.seeCount("section td strong", 1)
	b.see("section td strong", "web")
}

func TestTheChartSpeaksOnlyOfTheTimeSinceItsControllerStarted(t *testing.T) {
	b, cluster := newBrowser(t), apitest.Start(t)
	b.open(cluster, "/", cluster.Access.Token)
	b.see("main", "Healthy")
	// The cluster's founding wrote, so the page is given the real answer without those points.
	evaluate[bool](b, `{
		const real = fetch;
		window.fetch = async (url, options) => Response.json({...await (await real(url, options)).json(), points: []});
		true
	}`)
	since := apitest.Must(cluster.Operator.Latency(t.Context())).Since
	b.see("main", "no write since "+since.Local().Format("2006-01-02 15:04:05 -07:00"))
}

func TestATimeInTheRepeatedHourKeepsItsPlace(t *testing.T) {
	t.Setenv("TZ", "Europe/Berlin") // for the browser
	b, cluster := newBrowser(t), apitest.Start(t)
	b.open(cluster, "/history?since=2025-10-26T01:30:00.000Z", cluster.Access.Token)
	b.seeCount("input[name=since]", 1)
	since := func(property string) string {
		return evaluate[string](b, `document.querySelector("input[name=since]").%s`, property)
	}
	if got := since("value"); got != "2025-10-26 02:30:00 +01:00" {
		t.Errorf("the field shows %q", got)
	}
	b.submit("address", "192.0.2.1")
	b.seeAddress("address=192.0.2.1&since=2025-10-26T01%3A30%3A00Z")
	for typed, want := range map[string]string{
		"2025-10-26 02:30": "+02:00 or +01:00", "2025-03-30 02:30": "skip that time", "2025-02-30": "such as", "26/10/2025": "such as",
	} {
		b.submit("since", typed)
		b.await(want+" for "+typed, func() bool { return strings.Contains(since("validationMessage"), want) })
	}
}

func TestTheConsoleReadsTimesAsTheCommandLineDoes(t *testing.T) {
	t.Setenv("TZ", "Europe/Berlin") // for the browser
	berlin, b, cluster := apitest.Must(when.Zone("Europe/Berlin")), newBrowser(t), apitest.Start(t)
	b.open(cluster, "/history", cluster.Access.Token)
	for field, read := range map[string]func(string, time.Time) (time.Time, error){"since": when.Since, "until": when.Until} {
		for _, typed := range []string{
			"2025-10-26", "2025-10-26 03:30", "2025-10-26T02:31:00Z", "7d", "90m ago", "March 2026", "Sun, 1 Mar 2026 15:00:00 +0100", "[02/Mar/2026:06:00:00 -0800]", "@1772373607.5",
		} {
			b.visit("/history?address=192.0.2.1")
			b.await("an empty form", func() bool {
				return evaluate[bool](b, `document.querySelector("input[name=address]")?.value === "192.0.2.1" && [...document.querySelectorAll("input.time")].every((f) => !f.value)`)
			})
			earliest := apitest.Must(read(typed, time.Now().In(berlin)))
			b.submit(field, typed)
			b.seeAddress(field + "=2")
			b.await("the time in its field", func() bool {
				return evaluate[bool](b, `/ \+0[12]:00$/.test(document.querySelector("input[name=%s]").value)`, field)
			})
			got := apitest.Must(time.Parse(time.RFC3339, evaluate[string](b, `new URLSearchParams(location.hash.split("?")[1]).get(%q)`, field)))
			if latest := apitest.Must(read(typed, time.Now().In(berlin))); got.Before(earliest) || got.After(latest) {
				t.Errorf("%s %q is %v, and on the command line %v", field, typed, got, earliest)
			}
		}
	}
	b.visit("/history?token=")
	b.await("an empty form", func() bool {
		return evaluate[bool](b, `[...document.querySelectorAll("form.fields input")].every((f) => !f.value)`)
	})
	b.submit("until", time.Now().In(berlin).Format(time.DateOnly))
	b.seeAddress("until=2")
	b.see("main", "start the cluster")
}
