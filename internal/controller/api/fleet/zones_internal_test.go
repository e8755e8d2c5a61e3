package fleet

import (
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

// Half of the witnesses can still acknowledge a fence, but half of the voters commit nothing.
func TestAZoneIsVitalWithHalfOfTheVotersButNotOfTheWitnesses(t *testing.T) {
	for _, c := range []struct {
		voters, witnesses [3]int
		problems          int
	}{
		{[3]int{1, 1, 1}, [3]int{2, 1, 1}, 0},
		{[3]int{2, 2, 1}, [3]int{}, 0},
		{[3]int{2, 2, 2}, [3]int{2, 2, 1}, 0},
		{[3]int{2, 1, 1}, [3]int{2, 2, 1}, 1},
		{[3]int{1, 1, 0}, [3]int{2, 2, 1}, 1},
		{[3]int{3, 2, 1}, [3]int{3, 1, 1}, 2},
	} {
		var zones []client.ZoneStatus
		for i, name := range []string{"a", "b", "c"} {
			zones = append(zones, client.ZoneStatus{Name: name, Voters: c.voters[i], Witnesses: c.witnesses[i]})
		}
		if got := ZoneProblems(zones); len(got) != c.problems {
			t.Errorf("voters %v and witnesses %v have the problems %q", c.voters, c.witnesses, got)
		}
	}
}
