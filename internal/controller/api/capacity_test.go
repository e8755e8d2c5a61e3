package api_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestMetricsSayWhatIsFreeInEachZone(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	c.AddHostIn("east", "", "east-1")
	c.AddHostIn("east", "", "east-2")
	c.RunGuests("east-2")
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.0/29", Floating: true}))
	must(acme.CreateVM(ctx, client.VMSpec{Zone: "east", CPUs: 3, MemoryMiB: 1024}))
	must(acme.Change(ctx, []client.Edit{{TakeAddress: &client.FloatingSpec{}}}))
	c.Fence("east-1")
	metrics := send(t, c, c.Access.Token, "GET /metrics", "").body
	for series, want := range map[string]float64{
		`zone_cpus{state="used",zone="east"}`: 3, `zone_cpus{state="unavailable",zone="east"}`: 99_997, `zone_cpus{state="free",zone="east"}`: 100_000,
		`zone_cpus{state="free",zone=""}`: 300_000, `zone_memory_bytes{state="used",zone="east"}`: 1 << 30, `zone_disk_bytes{state="free",zone="east"}`: (1 << 20 * 9 / 10) << 20,
		`floating_addresses{state="used"}`: 1, `floating_addresses{state="free"}`: 7,
	} {
		if line := fmt.Sprintf("\npalisade_%s %v\n", series, want); !strings.Contains(metrics, line) {
			t.Errorf("the metrics lack %q, and have %q", line, regexp.MustCompile(regexp.QuoteMeta(series)+".*").FindString(metrics))
		}
	}
}

// Prometheus evaluates each query on what a controller really serves.
func TestEveryQueryOfTheDashboardHasAnAnswer(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip(err)
	}
	c := apitest.Start(t)
	must(c.NewTenant("acme").CreateVM(t.Context(), client.VMSpec{}))
	type object = map[string]any
	var series, queries []object
	for _, m := range regexp.MustCompile(`(?m)^(palisade_\w+)(?:\{(.*)\})? (\S+)$`).FindAllStringSubmatch(send(t, c, c.Access.Token, "GET /metrics", "").body, -1) {
		step := "0"
		if strings.HasSuffix(m[1], "_bucket") || strings.HasSuffix(m[1], "_count") {
			step = m[3]
		}
		series = append(series, object{"series": m[1] + `{instance="one",` + m[2] + "}", "values": m[3] + "+" + step + "x10"})
	}
	var dashboard struct {
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	must(0, json.Unmarshal(must(os.ReadFile("../../../packaging/dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			expr := strings.ReplaceAll(target.Expr, "$__rate_interval", "5m")
			queries = append(queries, object{"expr": "count((" + expr + ") >= 0) > bool 0", "eval_time": "9m", "exp_samples": []object{{"labels": "{}", "value": 1}}})
			if label := regexp.MustCompile(`{{(\w+)}}`).FindStringSubmatch(target.LegendFormat); label != nil && !strings.Contains(expr, "by ("+label[1]+")") {
				t.Errorf("%s has no %s for its legend", expr, label[1])
			}
		}
	}
	file := filepath.Join(t.TempDir(), "test.yml")
	must(0, os.WriteFile(file, must(json.Marshal(object{"tests": []object{{"interval": "1m", "input_series": series, "promql_expr_test": queries}}})), 0o600))
	if out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", file).CombinedOutput(); err != nil || len(queries) < 6 {
		t.Errorf("%d queries end with %v:\n%s", len(queries), err, out)
	}
}
