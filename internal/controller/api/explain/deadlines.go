package explain

import (
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// noteExpiry says when an allowed flow rests on rules whose time is up, though the leader has yet to log that.
func noteExpiry(out *client.Explanation, now time.Time) {
	lasts := func(m client.Match) bool { return m.Rule.Expires.IsZero() || m.Rule.Expires.After(now) }
	noteUnlessOneLasts(out, lasts, "the rule %s is past its time, so hosts end it even before that is logged")
}

// noteStoppedClock says when an allowed flow rests on rules that have an end, while no host can be told the time.
func noteStoppedClock(out *client.Explanation) {
	lasts := func(m client.Match) bool { return m.Rule.Expires.IsZero() }
	noteUnlessOneLasts(out, lasts, "the rule %s has an end, and the cluster's clock is stopped, so hosts may deny the flow until that goes on")
}

func noteUnlessOneLasts(out *client.Explanation, lasts func(client.Match) bool, format string) {
	for _, side := range []client.Side{out.Egress, out.Ingress} {
		if out.Allowed && len(side.Matches) > 0 && !slices.ContainsFunc(side.Matches, lasts) {
			out.Obstacles = append(out.Obstacles, fmt.Sprintf(format, ruletext.Format(side.Matches[0].Rule)))
		}
	}
}
