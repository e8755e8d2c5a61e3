package main

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownADestroyLeavesTheRulesOfAReplacementWhoseStateWasLost(t *testing.T) {
	w := withGroups(t)
	w.apply(rulesOf("r", "a", openRule))
	w.tofu("taint", "palisade_rules.r")
	w.unsaved(func() { w.apply(rulesOf("r", "a", openRule, sshRule)) })
	w.tofu("destroy")
	known.Issue(t, len(must(w.Group(t.Context(), "a")).Rules) > 0)
}

func TestKnownRenamedBlocksAreLiftedAndThenRefused(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(2)}))
	w.apply(blocksOf("192.0.2.1"))
	w.block(client.RoleTenant, "192.0.2.9")
	w.fails("apply", strings.Replace(blocksOf("192.0.2.1", "192.0.2.2"), `"b"`, `"renamed"`, 1))
	known.Issue(t, len(must(client.All(w.Blocks(t.Context(), client.BlockFilter{})))) < 2)
}

// The proxy shows the VM as the API does while its guest ignores the restart: running, with the size that is wanted, and a reason.
func TestKnownAPlanIsEmptyThoughAGuestHasIgnoredItsResize(t *testing.T) {
	w, _ := withVM(t)
	w.apply(vmWith("a", "memory_mib = 320"))
	w.reroute(func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			r.Header.Del("Accept-Encoding")
			answer, err := next.RoundTrip(r)
			if err != nil {
				return nil, err
			}
			defer answer.Body.Close()
			const state = `"state":"running",`
			body := strings.ReplaceAll(string(must(io.ReadAll(answer.Body))), state, state+`"reason":"its guest has not obeyed the power button",`)
			answer.Header.Del("Content-Length")
			answer.Body, answer.ContentLength = io.NopCloser(strings.NewReader(body)), -1
			return answer, nil
		})
	})
	plan := w.tofu("plan")
	w.says(plan, "has not obeyed the power button")
	known.Issue(t, strings.Contains(plan, "No changes"))
}

func TestKnownTaintedBlocksAreLiftedThoughWhatTheyDependOnIsRefused(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(5)}))
	const depends = "depends_on = [palisade_blocks.b]"
	w.apply(twoBlockSets(2, depends))
	w.tofu("taint", "palisade_blocks.b")
	w.tofu("taint", "palisade_blocks.c")
	w.fails("apply", twoBlockSets(3, depends))
	known.Issue(t, !w.isBlocked("192.0.2.20/32"))
}

func TestKnownASavedPlanFollowsANameInRulesThatAreKnownLate(t *testing.T) {
	w := withGroups(t)
	w.write(late("22") + rulesOf("r", "b", "ingress tcp/${terraform_data.late.output} from a"))
	w.tofu("plan", "-out=saved")
	w.passOnName("a")
	_ = w.command("apply", "saved").Run() // it ought to fail
	rules := must(w.Group(t.Context(), "b")).Rules
	known.Issue(t, len(rules) > 0 && rules[0].PeerName == "a")
}

func TestKnownATaintedVMIsDeletedAfterASuccessorThatIsNotToRun(t *testing.T) {
	w, old := withGuest(t, new(atomic.Bool))
	w.tofu("taint", "palisade_vm.a")
	w.write(vmCalled("a", "b", "stopped = true\n lifecycle { create_before_destroy = true }"))
	_ = w.command("apply").Run() // it ought to fail
	_, err := w.VM(t.Context(), old)
	known.Issue(t, isMissing(err))
}
