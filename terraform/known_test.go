package main

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

// Bug 63.
func TestKnownAnUnansweredGroupThatIsCreatedBeforeDestroyedMeetsItsOwnName(t *testing.T) {
	w := newWorkspace(t)
	w.interrupter()("resource \"palisade_group\" \"g\" {\n name = \"g\"\n lifecycle { create_before_destroy = true }\n}", 1, false)
	out, err := w.command("apply").CombinedOutput()
	known.Issue(t, err != nil && strings.Contains(string(out), "there is a group called g already"))
}

// Bug 62. Someone else releases the address and takes it again, while the answer to the provider's check is on its way.
func TestKnownAnAddressThatIsTakenAgainAfterTheCheckIsReleased(t *testing.T) {
	w, ctx := newWorkspace(t), t.Context()
	const address = "203.0.113.202"
	must(operator.AddPool(ctx, client.PoolSpec{CIDR: address + "/32", Floating: true}))
	var armed atomic.Bool
	w.intercept(func(r *http.Response) {
		if strings.HasSuffix(r.Request.URL.Path, address) && armed.Swap(false) {
			must(w.ReleaseAddress(ctx, address))
			must(w.TakeAddress(ctx, client.FloatingSpec{Pool: address}))
		}
	})
	w.apply(fmt.Sprintf(`resource "palisade_floating_address" "f" { pool = %q }`, address))
	w.tofu("plan", "-destroy", "-out=saved")
	armed.Store(true)
	w.tofu("apply", "saved")
	known.Issue(t, !armed.Load() && must(w.Get(ctx)).Usage.Floating == 0)
}

// See journal/bug-terraform-disowned-rules.md.
func TestKnownRulesStayAfterAFinishedReplacementWhoseStateWasLost(t *testing.T) {
	w := withGroups(t)
	w.apply(rulesOf("r", "a", openRule))
	w.unsaved(func() { w.tofu("apply", "-replace=palisade_rules.r") })
	w.tofu("destroy")
	known.Issue(t, len(must(w.Group(t.Context(), "a")).Rules) != 0)
}

// See journal/bug-terraform-import-shared-mark.md.
func TestKnownRulesThatWereOnlyImportedGoWithTheirFormerOwner(t *testing.T) {
	w := withGroups(t)
	w.apply(rulesOf("r", "a", openRule))
	w.write(rulesOf("s", must(w.Group(t.Context(), "a")).ID, openRule))
	w.tofu("import", "palisade_rules.s", "a")
	w.tofu("apply")
	known.Issue(t, len(must(w.Group(t.Context(), "a")).Rules) == 0)
}
