package cli_test

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/cli/daemon"
)

func TestAnEmptyArgumentIsRefused(t *testing.T) {
	_, operator, acme := setUp(t)
	acme.sees("vm create web", "enforced")
	for _, args := range [][]string{{"vm", "move", "web", ""}, {"floating", "take", ""}, {"vm", "create", " "}, {"vm", "list", "-l", ","}} {
		if _, errs, ok := operator.run("", append(args, "-t", "acme")...); ok || !strings.Contains(errs, "is empty") {
			t.Errorf("%q: %s", args, errs)
		}
	}
}

func TestNumbersAreDecimal(t *testing.T) {
	_, _, acme := setUp(t)
	acme.sees("vm create web --count 010", "enforced")
	acme.sees("vm show web-10", "running")
	acme.fails("vm create db --count 0x2", "whole number")
	acme.fails("events --after -1", "cannot be negative")
}

func TestALabelKeepsItsQuotes(t *testing.T) {
	_, _, acme := setUp(t)
	acme.sees(`vm create web -l screen=24" -l "note=a,b"`, "enforced")
	acme.sees("vm show web", `note=a,b,screen=24"\n`)
}

func TestAJoinTokenNeedsAUse(t *testing.T) {
	_, operator, _ := setUp(t)
	root := cli.New(daemon.AddCommands)
	root.SetArgs([]string{"join-token", "--uses", "0", "--config", operator.config})
	if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "--uses") {
		t.Errorf("got %v", err)
	}
}

func TestACommandCanRunAgainUnderItsKey(t *testing.T) {
	_, operator, acme := setUp(t)
	acme.sees("rule add default ingress tcp/22 from 192.0.2.0/24 --description office", "enforced")
	for range 2 {
		acme.sees("rule replace default ingress tcp/22 from 192.0.2.0/24 ingress tcp/22 from 192.0.2.0/25 --idempotency-key a", "enforced")
	}
	acme.sees("rule list default", "/25 +office")
	for range 2 {
		operator.sees("tenant delete acme --idempotency-key b", "enforced")
	}
}

func TestACapitalMIsNotTakenForMinutes(t *testing.T) {
	_, _, acme := setUp(t)
	acme.fails("token create --ttl 6M", "minutes or months")
	acme.fails("audit --since 6M", "how long ago")
	acme.sees("audit --since 6m", "create")
}

func TestAValueAfterASwitchIsNotTakenForAName(t *testing.T) {
	_, _, acme := setUp(t)
	acme.fails("vm create db --protect false", "--protect=false")
	acme.sees("vm create db --protect", "enforced")
	acme.fails("vm update db --protect Off", "--protect=false")
	acme.sees("vm create --protect -- false", "enforced")
	acme.sees("vm show false", "protected")
}
