//go:build mutants

package mutant

import "os"

var chosen = Mutant(os.Getenv("PALISADE_MUTANT"))

// On reports whether the fault is switched on.
func On(m Mutant) bool { return m == chosen }

// Set switches one fault on, or with "" none. Nothing else may be running.
func Set(m Mutant) { chosen = m }
