package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"time"
)

var (
	termMetric = regexp.MustCompile(`(?m)^palisade_term (\d+)$`)
	isLeader   = regexp.MustCompile(`(?m)^palisade_is_leader 1$`)
	hasLeader  = regexp.MustCompile(`(?m)^palisade_has_leader 1$`)
)

// watchLeader asks one controller, ten times a second, whether it has a quorum and in which term.
func (a *audit) watchLeader(load context.Context, controller int, rng *rand.Rand) {
	api := a.fresh[controller]
	for sleep(load, time.Duration(50+rng.IntN(100))*time.Millisecond) {
		a.work.Go(func() {
			ctx, cancel := context.WithTimeout(load, brief)
			defer cancel()
			asked := now()
			var metrics []byte
			if api.Ready(ctx) != nil || api.Do(ctx, http.MethodGet, "/metrics", nil, &metrics) != nil {
				return
			}
			if found := termMetric.FindSubmatch(metrics); found != nil && hasLeader.Match(metrics) {
				term, _ := strconv.Atoi(string(found[1]))
				var leads string
				if isLeader.Match(metrics) {
					leads = a.controllers[controller].name
				}
				a.note(func(r *record) { r.Sightings = append(r.Sightings, sighting{asked, now(), term, leads}) })
			}
		})
	}
}
