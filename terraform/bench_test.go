package main

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkRules times whole runs of tofu, with as many rules in one group or spread over several.
func BenchmarkRules(b *testing.B) {
	const body = `
  direction   = "ingress"
  protocol    = "tcp"
  ports       = %s
  cidr        = "192.0.2.0/24"
  description = "a service"
`
	designs := map[string]string{
		"set": `resource "palisade_rules" "r" {
  count = %[1]d
  group = palisade_group.g[count.index].id
  dynamic "rule" {
    for_each = range(%[2]d)
    content {` + fmt.Sprintf(body, "1000 + rule.value") + "}\n}\n}",
		"each": `resource "palisade_rule" "r" {
  count = %[1]d * %[2]d
  group = palisade_group.g[count.index %% %[1]d].id` + fmt.Sprintf(body, "1000 + count.index") + "}",
	}
	for design, config := range designs {
		for _, size := range []struct{ groups, rules int }{{1, 10}, {1, 300}, {10, 30}, {1, 1000}} {
			b.Run(fmt.Sprintf("%s/%dx%d", design, size.groups, size.rules), func(b *testing.B) {
				w, spent := newWorkspace(b), map[string]time.Duration{}
				w.write(fmt.Sprintf("resource \"palisade_group\" \"g\" {\n count = %[1]d\n name = \"g${count.index}\"\n}\n"+config, size.groups, size.rules))
				for b.Loop() {
					for _, command := range []string{"apply", "plan", "destroy"} {
						began := time.Now()
						w.tofu(command)
						spent[command] += time.Since(began)
					}
				}
				for command, total := range spent {
					b.ReportMetric(total.Seconds()/float64(b.N), "s/"+command)
				}
			})
		}
	}
}
