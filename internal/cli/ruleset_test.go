package cli_test

import "testing"

func TestRuleSetsAreMadeShownAndDeleted(t *testing.T) {
	_, _, acme := setUp(t)
	acme.sees("rule-set put default office ingress tcp/22 from 192.0.2.0/24 egress any to 0.0.0.0/0", "enforced")
	acme.sees("rule list default", "0.0.0.0/0 +own,office")
	acme.sees("rule-set list default", "office +2")
	acme.sees("rule-set delete default office", "enforced")
	acme.fails("rule remove default ingress tcp/22 from 192.0.2.0/24", "no rule")
	acme.sees("rule list default", "egress any")
}
