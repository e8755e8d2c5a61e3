//go:build !mutants

package mutant

// On reports whether the fault is switched on, which in this build it never is.
func On(Mutant) bool { return false }
