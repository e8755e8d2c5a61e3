package cli_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestWhoCouldReachWhatAndWhoAllowedIt(t *testing.T) {
	_, operator, acme := setUp(t)
	team, viewer := user{t, filepath.Join(t.TempDir(), "team.json")}, user{t, filepath.Join(t.TempDir(), "viewer.json")}
	acme.sees("group create db", "enforced")
	acme.sees("vm create app", "enforced")
	address := strings.Fields(acme.sees("vm create db-1 -g db", "enforced"))[1]
	acme.sees("token create team --group db --save "+team.config, "created")
	acme.sees("token create viewer --read-only --save "+viewer.config, "created")

	const rule = "ingress tcp/5432 from default"
	viewer.fails("rule add db "+rule, "read-only")
	team.fails("rule add default "+rule, "limited to some groups")
	opened := regexp.MustCompile(`version (\d+)`).FindStringSubmatch(team.sees("rule add db "+rule, "enforced"))[1]
	acme.sees("rule remove db "+rule, "enforced")
	viewer.sees("explain app db-1 tcp/5432", "^denied")
	acme.sees("vm delete db-1", "enforced")

	viewer.sees("explain app db-1 tcp/5432 --at "+opened, "^allowed at version "+opened)
	viewer.fails("explain app db-1 tcp/5432 --at 2d", "no VM")
	viewer.sees("audit --token team", `^VERSION[^\n]*\n`+opened+` [^\n]* team +allow `+rule+` in group db\n$`)
	viewer.sees("audit --group db --since 1h --after "+opened, `^VERSION[^\n]*\n[^\n]*revoke `+rule+`[^\n]*\n[^\n]*VM db-1 from group db\n$`)
	viewer.sees("audit --vm db-1", "create VM db-1.*delete VM db-1")
	viewer.sees("audit --last 2", `^VERSION[^\n]*\n[^\n]*revoke .*delete VM db-1`)
	viewer.sees("audit --until 1h", `^VERSION[^\n]*\n$`)
	operator.fails("owner "+address, "no VM or tenant has")
	operator.sees("owner "+address+" --at "+opened, "acme .* db-1")
}

func TestTheTimeShownForAChangeTakesItIn(t *testing.T) {
	_, _, acme := setUp(t)
	acme.sees("vm create a b", "enforced")
	acme.sees("rule add default ingress tcp/22 from default", "enforced")
	row := strings.Fields(strings.Split(acme.sees("audit --last 1", "tcp/22"), "\n")[1])
	shown := row[1] + "T" + row[2]
	acme.sees("audit --since "+shown+" --until "+shown, "tcp/22")
	acme.sees("explain a b tcp/22 --at "+shown, "^allowed")
}

func TestATrailByNameSaysWhatElseHadTheName(t *testing.T) {
	_, _, acme := setUp(t)
	for _, kind := range []string{"vm", "group"} {
		first := strings.Fields(acme.sees(kind+" create x", "enforced"))[0]
		acme.sees(kind+" delete x", "enforced")
		if _, note, _ := acme.run("", "audit", "--"+kind, "x"); note != "" {
			t.Errorf("with one %s of that name it says %q", kind, note)
		}
		acme.sees(kind+" create x", "enforced")
		if out, note, _ := acme.run("", "audit", "--"+kind, "x"); strings.Contains(out, "delete") || !strings.Contains(note, first) {
			t.Errorf("it printed\n%s%s\nand does not point to %s", out, note, first)
		}
		acme.sees("audit --"+kind+" "+first, "create .*delete ")
	}
}

func TestATrailOfSeveralPagesIsPrintedWhole(t *testing.T) {
	c, _, acme := setUp(t)
	for n := range client.MaxPage + 1 {
		apitest.Must(c.Operator.Tenant("acme").CreateGroup(t.Context(), client.GroupSpec{Name: fmt.Sprint("g", n)}, client.NoWait()))
	}
	if n := strings.Count(acme.sees("audit", "^VERSION"), "create group g"); n != client.MaxPage+1 {
		t.Errorf("the table has %d of the groups", n)
	}
	for flags, want := range map[string]int{"": client.MaxPage + 3, "--last 1": 1, "--until 1h": 0} {
		var entries []client.AuditEntry
		if err := json.Unmarshal([]byte(acme.sees("audit -o json "+flags, "")), &entries); err != nil || len(entries) != want {
			t.Errorf("with %q there are %d entries, want %d: %v", flags, len(entries), want, err)
		}
	}
}

func TestTheTrailSaysWhereTheClockStepsBack(t *testing.T) {
	c, _, acme := setUp(t)
	acme.sees("group create first", "enforced")
	if _, notes, _ := acme.run("", "audit"); notes != "" {
		t.Errorf("with a sound clock it says %q", notes)
	}
	c.Set(apitest.Faults{ClockOffset: -time.Hour})
	acme.sees("group create second", "enforced")
	for _, command := range []string{"audit", "audit --last 2", "audit -o json"} {
		if _, notes, ok := acme.run("", strings.Fields(command)...); !ok || strings.Count(notes, "the clock steps back by 59m") != 1 {
			t.Errorf("%s says %q", command, notes)
		}
	}
}
