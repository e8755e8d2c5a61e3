package main

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkRules times whole runs of tofu, with as many rules in one group or spread over several.
func BenchmarkRules(b *testing.B) {
	const config = `
resource "palisade_group" "g" {
  count = %d
  name  = "g${count.index}"
}
resource "palisade_rules" "r" {
  count = length(palisade_group.g)
  group = palisade_group.g[count.index].id
  rules = { for n in range(%d) : "ingress tcp/${1000 + n} from 192.0.2.0/24" => "a service" }
}`
	for _, size := range []struct{ groups, rules int }{{1, 10}, {1, 300}, {10, 30}, {1, 1000}, {100, 100}} {
		b.Run(fmt.Sprintf("%dx%d", size.groups, size.rules), func(b *testing.B) {
			w, spent := newWorkspace(b), map[string]time.Duration{}
			w.write(fmt.Sprintf(config, size.groups, size.rules))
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
