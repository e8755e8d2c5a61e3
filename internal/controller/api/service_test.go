package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

func TestOnlyARuleThatNamesTheAPIAllowsIt(t *testing.T) {
	c, acme := withPyPI(t)
	ctx := t.Context()
	const line = "egress tcp/443 to service:api"
	calls := func(want bool, words string) {
		t.Helper()
		for _, to := range []string{"Service:API", "169.254.1.1"} {
			got := must(acme.Explain(ctx, "a", to, "tcp/443"))
			if got.Allowed != want || !got.InForce || !strings.Contains(got.Egress.Reason, words) || len(got.Obstacles) > 0 {
				t.Errorf("to %s: %+v", to, got)
			}
		}
	}
	must(acme.AddRule(ctx, "build", rule("egress any to 0.0.0.0/0")))
	calls(false, "allows "+line)
	preview := must(acme.Preview(ctx, []client.Edit{{AddRule: &client.AddRule{Group: "build", Rule: rule(line)}}}))
	if len(preview.Opens) != 1 || preview.Opens[0].Rule != line {
		t.Errorf("beside a rule for anywhere, the preview is %+v", preview)
	}
	must(acme.AddRule(ctx, "build", rule("egress TCP/443 to Service:API")))
	calls(true, "which allows "+line)
	if got := must(acme.Explain(ctx, "a", "169.254.1.1", "tcp/80")); got.Allowed {
		t.Errorf("another port: %+v", got)
	}

	file := must(acme.Export(ctx)).File
	twin := c.NewTenant("twin")
	must(twin.Apply(ctx, file))
	if again := must(twin.Export(ctx)).File; again != file || !strings.Contains(file, line) {
		t.Errorf("the twin of\n%s\nis\n%s", file, again)
	}
	must(twin.Apply(ctx, "groups: {default: {rules: [{direction: egress, protocol: tcp, ports: 443, peer_service: api}]}}"))
	if held := must(twin.Group(ctx, "default")).Rules; len(held) != 1 || held[0].PeerService != client.ServiceAPI || held[0].CIDR+held[0].PeerDNS+held[0].PeerName != "" {
		t.Errorf("the rules are %+v", held)
	}
	for text, want := range map[string]string{
		"egress any to service:api": line, "ingress tcp/443 from service:api": line, "egress tcp/443-444 to service:api": line,
		"egress tcp/443 to service:dns": "the only one is", "egress tcp/443 to service:": "the only one is", "egress tcp/443 to dns:service:api": "DNS name",
	} {
		refusal(t, errOf(acme.Apply(ctx, fmt.Sprintf("groups: {build: {rules: [%q]}}", text))), client.CodeInvalid, want)
	}

	must(acme.Change(ctx, onlyRules()))
	calls(false, "allows "+line)
	if trail := fmt.Sprint(must(client.All(acme.Audit(ctx, client.AuditQuery{})))); strings.Count(trail, line) < 2 {
		t.Errorf("the trail is %s", trail)
	}
}
