package console_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/signin/signintest"
	"github.com/palisade-cloud/palisade/internal/controller/console"
)

func TestAPersonSignsInAtARealProvider(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	home := c.HTTP.URL + console.Path
	p, acme, b := signintest.Start(t, home), c.NewTenant("acme"), newBrowser(t)
	apitest.Must(c.Operator.CreateToken(ctx, client.TokenSpec{Name: "acme-ops", Role: client.RoleTenant, Tenant: acme.ID, SignIn: p.Rule("groups", "ops")}))
	tokens := func() int { return len(apitest.Must(client.All(acme.Tokens(ctx)))) }
	before := tokens()
	signInAs := func(account string) {
		b.click("Continue")
		b.enter("account", account+"\r")
		b.do(chromedp.WaitVisible(chromedp.CSS("header")))
	}

	b.do(chromedp.Navigate(home))
	b.enter("rule", "acme\r")
	b.see(".sign-in", `no sign-in rule "acme"`)
	b.do(chromedp.Navigate(home + "?state=planted&code=planted#/?login=acme-ops"))
	b.see(".sign-in", "not the provider's answer to this tab")
	b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(home+"#/?login=acme-ops"))
	signInAs("bob")
	b.see(".sign-in", "does not admit")
	b.do(chromedp.Reload())
	signInAs("alice")
	b.see("#account", "alice@example.com")
	b.see("main", "acme")
	b.photograph("signed-in")
	if address := evaluate[string](b, "location.href"); strings.Contains(address, "code=") || tokens() != before+1 {
		t.Errorf("the tab is at %s, and %d tokens are new", address, tokens()-before)
	}
	b.click("Sign out")
	b.await("the token's end", func() bool { return tokens() == before })
	b.photograph("sign-in")
}
