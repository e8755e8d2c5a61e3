package api_test

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestAPanicInPlanningShowsInTheStatusAndTheMetrics(t *testing.T) {
	c, _ := withVM(t)
	c.API.NotePanic(&model.Result{Version: 7, Panic: "a trace"})
	if metrics := send(t, c, c.Access.Token, "GET /metrics", "").body; !strings.Contains(metrics, "\npalisade_planning_panics_total 1\n") {
		t.Errorf("the metrics are\n%s", metrics)
	}
	if status := must(c.Operator.Status(t.Context())); len(status.Warnings) != 1 || !strings.Contains(status.Warnings[0], "at version 7") {
		t.Errorf("the status warns of %q", status.Warnings)
	}
}
