package main

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

func TestACreateCannotEndARuleThatWasMadeByHand(t *testing.T) {
	w := withGroups(t)
	must(w.AddRule(t.Context(), "a", ruleOf(sshRule)))
	w.fails("plan", rulesOf("r", "a", sshRule+until(time.Hour)), "does not list")

	// Another set's later end is no reason to refuse: that set may be the one that this resource replaces.
	must(w.AddRule(t.Context(), "a", ruleOf(sshRule+until(time.Hour))))
	must(w.PutRuleSet(t.Context(), "a", "office", []client.Rule{ruleOf(sshRule)}))
	w.write(rulesOf("r", "a", sshRule+until(2*time.Hour)))
	w.says(w.tofu("apply"), "A group has other rules")
}

func TestASavedPlanCopiesNoOtherSetsEnd(t *testing.T) {
	w := withGroups(t)
	brief := sshRule + until(time.Hour)
	w.apply(rulesOf("r", "a", brief))
	w.write(rulesOf("r", "a", brief, openRule))
	w.tofu("plan", "-out=saved")
	must(w.PutRuleSet(t.Context(), "a", "office", []client.Rule{ruleOf(sshRule)}))
	w.tofu("apply", "saved")
	must(w.DeleteRuleSet(t.Context(), "a", "office"))
	w.tofu("plan", "-detailed-exitcode")
}

func TestTheClustersClockSaysWhatHasExpired(t *testing.T) {
	w := newWorkspace(t)
	w.intercept(func(r *http.Response) {
		if strings.HasSuffix(r.Request.URL.Path, "/enforcement") {
			replace(r, regexp.MustCompile(`"now":"\d{4}`).ReplaceAllString(string(must(io.ReadAll(r.Body))), `"now":"2196`))
		}
	})
	w.apply(blocksOf("192.0.2.1", "192.0.2.2"+until(time.Hour)))
	w.blocks("192.0.2.1/32")
}

func TestABlockWithNoEndIsNotMetByItsTimedTwin(t *testing.T) {
	w, timed := newWorkspace(t), "192.0.2.1"+until(24*time.Hour)
	w.apply(blocksOf(timed, "192.0.2.1"))
	w.unsaved(func() { w.apply(blocksOf(timed)) })
	w.apply(blocksOf(timed, "192.0.2.1"), "1 changed")
}
