// Seek runs the simulation until a seed breaks one promise. It is built once for each mutant, so it links nothing else.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/palisade-cloud/palisade/internal/lab/sim"
)

// seeds is ten times what the hardest mutant needs on average. A fault that seeds draw more seldom has a scripted test.
const seeds = 2000

func main() {
	promise := flag.String("promise", "", "succeed, and print the seed, once this promise is broken")
	seed := flag.Uint64("seed", 0, "without -promise: succeed if this seed keeps every promise")
	flag.Parse()
	log.SetFlags(0)
	if *promise == "" {
		if broken := sim.Run(*seed, nil).Violations; len(broken) > 0 {
			log.Fatal(broken)
		}
		return
	}
	debug.SetGCPercent(800) // a run keeps little and allocates much
	others := map[string]int{}
	sim.Explore(context.Background(), 0, seeds, min(4, runtime.GOMAXPROCS(0)), func(o sim.Outcome) {
		for _, v := range o.Violations {
			others[string(v.Promise)]++
			if string(v.Promise) == *promise {
				fmt.Printf("%d: %v\n", o.Seed, v)
				os.Exit(0)
			}
		}
	})
	log.Fatalf("%d seeds did not break %q; other violations: %v", seeds, *promise, others)
}
