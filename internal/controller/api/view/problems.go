package view

import (
	"fmt"
	"slices"
	"strings"
)

// NamedInProblem is how many hosts, VMs or rollouts one status names.
const NamedInProblem = 5

func FirstFew(names []string) string {
	slices.Sort(names)
	if len(names) > NamedInProblem {
		names = append(names[:NamedInProblem], fmt.Sprintf("and %d more", len(names)-NamedInProblem))
	}
	return strings.Join(names, ", ")
}
