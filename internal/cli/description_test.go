package cli_test

import (
	"strings"
	"testing"
)

func TestARuleKeepsItsDescription(t *testing.T) {
	_, _, acme := setUp(t)
	const ssh = "ingress tcp/22 from web"
	acme.sees("group create web", "enforced")
	id := strings.Fields(acme.sees("rule add web "+ssh, "enforced"))[0]
	acme.sees("rule add web "+ssh+" --description office", "^"+id)
	acme.sees("rule add web "+ssh, "^"+id)
	acme.sees("rule list web", `DESCRIPTION\n`+id+` +`+ssh+` +office\n$`)
	acme.sees("rule replace web ingress TCP/22 from WEB ingress tcp/22-23 from web", "enforced")
	acme.sees("group show web", `tcp/22-23 from web +office\n$`)
	acme.sees("rule add web ingress tcp/22-23 from web --description=", "enforced")
	acme.sees("rule list web", `^ID +RULE\n`)
	acme.sees("rule add web "+ssh+" --description old", "enforced")
	acme.sees("rule remove web "+ssh, "enforced")
	acme.sees("rule add web "+ssh, "enforced")
	acme.sees("rule list web", `^ID +RULE\n`)
	acme.fails("rule add web "+ssh+" --description "+strings.Repeat("x", 256), "limit is 255")
}

func TestDescriptionsGoThroughExportAndApply(t *testing.T) {
	_, _, acme := setUp(t)
	apply := func(file, want string, flags ...string) {
		t.Helper()
		if out, errs, _ := acme.run(file, append([]string{"apply", "-f", "-"}, flags...)...); !strings.Contains(out+errs, want) {
			t.Fatalf("%s\ngives %s%s\nwant %s", file, out, errs, want)
		}
	}
	const start = "groups:\n  web:\n    rules:\n"
	const file = start + `      - rule: ingress tcp/22 from 192.0.2.0/24
        description: "Zoë's #2: {\u202e}"
      - {direction: egress, protocol: udp, ports: 53, cidr: 0.0.0.0/0, description: 007}
      - ingress icmp from web
`
	apply(file, "enforced")
	acme.sees("rule list web", `icmp from web +-\n.*Zoë's #2: \{.u202e\}\n.* 007\n`)
	for _, format := range []string{"table", "json"} {
		apply(acme.sees("export -o "+format, "007"), "already matches", "--dry-run")
	}
	reworded := strings.Replace(file, ", description: 007", "", 1)
	apply(reworded, "no access would open or close", "--dry-run")
	apply(reworded, "enforced")
	acme.sees("rule list web", `udp/53 to 0.0.0.0/0 +-\n`)
	apply(file+"      - {rule: egress udp/53 to 0.0.0.0/0, description: other}\n", "listed twice")
	apply(start+"      - {rule: ingress tcp from web, ports: 22}\n", "line 4: the rule is given both")
	apply(start+"      - {description: alone}\n", "line 4: the direction")
}

func TestAddingARuleAgainSaysWhatThatAlters(t *testing.T) {
	_, _, acme := setUp(t)
	const add = "rule add default ingress tcp/22 from 192.0.2.0/24"
	for _, step := range []struct {
		flags string
		says  bool
	}{{" --description office", false}, {"", false}, {" --ttl 1h", true}, {"", true}} {
		if _, errs, ok := acme.run("", strings.Fields(add+step.flags)...); !ok || strings.Contains(errs, "# office") != step.says {
			t.Errorf("with %q it says %q", step.flags, errs)
		}
	}
}
