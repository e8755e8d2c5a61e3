package console_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/console"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
)

// leaveFor changes the page as a script of it would, and waits for an expression to hold on the next.
func (b *browser) leaveFor(script, arrived string) {
	b.t.Helper()
	evaluate[bool](b, "!!setTimeout(() => { %s })", script)
	b.await(arrived, func() bool {
		there, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+arrived+")")) // It fails between two pages.
		return there
	})
}

// leave goes to another site, and so puts the page in the back/forward cache.
func (b *browser) leave() {
	b.t.Helper()
	elsewhere := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("<html><p id=elsewhere>")) }))
	b.t.Cleanup(elsewhere.Close)
	b.leaveFor(`location.assign("`+elsewhere.URL+`")`, "window.elsewhere")
}

func TestBackDoesNotUndoASignOut(t *testing.T) {
	t.Parallel()
	b, cluster := newBrowser(t), apitest.Start(t)
	const fromCache = "window.first"
	b.open(cluster, "/tenants", cluster.Access.Token)
	b.see("main", "New tenant")
	evaluate[bool](b, "window.first = true")

	b.leave()
	b.leaveFor("history.back()", fromCache)
	b.see("main", "New tenant")

	b.leave()
	b.leaveFor(`location.assign("`+cluster.HTTP.URL+console.Path+`")`, `document.querySelector("#account button")`)
	b.click("Sign out")
	b.seeCount(".sign-in", 1)
	b.leaveFor("history.go(-2)", fromCache)
	b.seeCount(".sign-in", 1)
	want(t, "the token is in the tab", strings.Contains(evaluate[string](b, "JSON.stringify([sessionStorage, localStorage])"), cluster.Access.Token), false)
	b.do(chromedp.Reload())
	b.seeCount(".sign-in", 1)
}

func TestASignOutEndsTheSignInOfEachPageOfItsTab(t *testing.T) {
	t.Parallel()
	b, cluster := newBrowser(t), apitest.Start(t)
	home := cluster.HTTP.URL + console.Path + "#/tenants"
	signIn := func() {
		evaluate[bool](b, `(field => (field.value = %q, !field.form.requestSubmit()))(document.querySelector("[name=token]"))`, cluster.Access.Token)
		b.see("main", "New tenant")
	}
	b.do(chromedp.Navigate(home))
	b.seeCount(".sign-in", 1)
	evaluate[bool](b, "window.first = true")
	b.leave()
	b.leaveFor(`location.assign("`+home+`")`, `document.querySelector(".sign-in")`)
	evaluate[bool](b, "window.second = true")
	signIn()

	b.leaveFor("history.go(-2)", "window.first")
	signIn()
	b.click("Sign out")
	b.leaveFor("history.go(2)", "window.second")
	b.seeCount(".sign-in", 1)
	b.do(chromedp.Reload())
	b.seeCount(".sign-in", 1)
}

func TestASignOutThatEndsNothingSaysSoAndCanBeTriedAgain(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	signIn := func() {
		token := apitest.Must(cluster.Operator.CreateToken(ctx, client.TokenSpec{Name: "person", Role: client.RoleTenant, Tenant: acme.ID}))
		b.enter("token", token.Secret+"\r")
		b.see("main", "has no VMs")
		evaluate[bool](b, `!sessionStorage.setItem("palisade-logged-in", JSON.stringify(%q))`, token.ID) // as a provider's sign-in does
	}
	tokens := func() int { return len(apitest.Must(client.All(acme.Tokens(ctx)))) }
	before := tokens()
	b.do(chromedp.Navigate(cluster.HTTP.URL + console.Path))
	signIn()
	evaluate[bool](b, "!!(window.realFetch = fetch, window.fetch = () => Promise.reject())")
	b.click("Sign out")
	b.see(".signing-out", "has not been ended", "does not answer")
	b.seeCount(".sign-in", 1)
	want(t, "tokens", tokens(), before+1)
	evaluate[bool](b, "!!(window.fetch = realFetch)")
	b.click("Try again")
	b.seeCount(".signing-out", 0)
	want(t, "tokens after another try", tokens(), before)

	signIn()
	apitest.Must(cluster.Submit(ctx, &apply.Command{Suspend: &apply.Suspend{}}))
	b.seeCount(".sign-in", 1)
	b.see(".signing-out", "has not been ended", "suspended")
}
