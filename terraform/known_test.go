package main

import (
	"strings"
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

// See journal/bug-terraform-tainted-rules-cannot-revoke.md.
func TestKnownTheReplacementOfUnansweredRulesCannotDropOne(t *testing.T) {
	w := withGroups(t)
	w.interruptHeld(rulesOf("r", "a", sshRule))()
	w.write(rulesOf("r", "a", openRule))
	out, err := w.command("apply").CombinedOutput()
	w.write(strings.Replace(rulesOf("r", "a", openRule), "= true", "= false", 1))
	w.tofu("apply")
	w.areOpen("a")
	known.Issue(t, err != nil && strings.Contains(strings.Join(strings.Fields(string(out)), " "), "does not list"))
}

func TestKnownAnIgnoredStopInTheConfigurationStopsAVMThatRunsAgain(t *testing.T) {
	w, crash := crashing(t)
	crash()
	known.Issue(t, w.applyAfterAStart(t, "stopped = true\n"+ignoresStopped) == client.VMStopped)
}

func TestKnownAPeersRenameInTheWaitLeavesAFailedCreateUnmarked(t *testing.T) {
	w := withGroups(t)
	w.failingWaitsAfter(func() {
		_, _ = w.Change(t.Context(), []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: "b", GroupPatch: client.GroupPatch{Name: new("renamed")}}}})
	})(rulesOf("r", "a", "ingress tcp/1 from b"))
	g := must(w.Group(t.Context(), "a"))
	known.Issue(t, g.Rules[0].PeerName == "renamed" && !hasFailed(g))
}
