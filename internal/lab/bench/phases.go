package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// grace is how long changes may take after the last phase and the last fault.
// It is past the longest wait that the promises allow.
const grace = 40 * time.Second

// phases runs the load, the probes and the faults, and waits for the last answer.
func (r *run) phases(ctx context.Context, report *Report) error {
	r.changes, r.prober = workload.NewGenerator(r.world), workload.NewProber(r.world)
	if err := tell(ctx, r.workers, "Settle", fleet.None{}); err != nil {
		return err
	}
	defer r.followEvents(ctx)()
	defer r.prepareHeap()()
	r.say("loaded in %.1f s; running for %v", report.LoadS, r.spec.Length())
	left := r.layout.driver.enter()
	defer left.enter()
	before, err := r.usage(ctx)
	if err != nil {
		return err
	}
	report.Phases = make([]PhaseReport, len(r.spec.Phases))
	staged := r.scrapeStages(ctx)
	r.start = fleet.Now()
	if len(r.readers) > 0 {
		r.start = r.start.Add(orderLead)
	}
	r.valve.spec, r.valve.start = r.spec, r.start

	answering, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var jobs, flying sync.WaitGroup
	r.swapLists(ctx, answering, &flying)
	r.swapNames(ctx, answering, &flying)
	for _, job := range []func(context.Context) error{
		func(ctx context.Context) error { r.sendChanges(ctx, answering, &flying); return nil },
		r.sendProbes, r.sendReads, r.raceReads, r.injectFaults, r.profile, r.showProgress,
		func(ctx context.Context) error { return r.followUsage(ctx, before, report) },
		func(ctx context.Context) error { return r.followMachines(ctx, report) },
		func(ctx context.Context) error { r.followQueues(ctx, report); return nil },
		func(ctx context.Context) error { r.followStages(ctx, staged, report); return nil },
	} {
		jobs.Go(func() {
			if err := job(ctx); err != nil {
				r.fail(err)
			}
		})
	}
	jobs.Wait()
	timer := time.AfterFunc(grace, giveUp)
	defer timer.Stop()
	flying.Wait()
	r.awaitRecovery(ctx)
	return ctx.Err()
}

// awaitRecovery leaves time to see the last fault's recovery and the last probes' fates.
func (r *run) awaitRecovery(ctx context.Context) {
	settled := r.spec.Length() + 200*time.Millisecond + workload.Seconds(r.spec.Fleet.RTTMs/1000)
	for _, f := range r.faults {
		settled = max(settled, f.undone.Sub(r.start)+10*time.Second)
	}
	r.until(ctx, settled)
}

// usages are those of the controllers, the workers and the driver.
type usages struct {
	at                           record.Time
	controllers, workers, driver []fleet.Status
}

func (r *run) usage(ctx context.Context) (usages, error) {
	controllers, err1 := statuses(ctx, r.kept())
	workers, err2 := statuses(ctx, r.workers)
	return usages{fleet.Now(), controllers, workers, []fleet.Status{{Usage: fleet.OwnUsage()}}}, errors.Join(err1, err2)
}

// followUsage takes a reading at the end of each phase.
func (r *run) followUsage(ctx context.Context, first usages, report *Report) error {
	last, at := first, time.Duration(0)
	for i, p := range r.spec.Phases {
		at += workload.Seconds(p.Seconds)
		r.until(ctx, at)
		now, err := r.usage(ctx)
		if err != nil {
			return err
		}
		report.Phases[i].Use, last = useBetween(last, now), now
	}
	report.setUsage(first, last)
	r.rig.WorkerCollections = sumOf(last.workers).Collections - sumOf(first.workers).Collections
	return nil
}

func (r *run) showProgress(ctx context.Context) error {
	const every = 5 * time.Second
	for at := every; at <= r.spec.Length() && r.until(ctx, at); at += every {
		r.mu.Lock()
		recent, waiting, refused := r.log.recent, r.log.waiting, r.log.refused
		r.log.recent, r.log.refused = make([]time.Duration, 0, len(recent)), 0
		r.mu.Unlock()
		t := timesOf(recent)
		r.say("at %3.0f s: %d changes answered (p50 %s, p99 %s, max %s ms), %d refused, %d waiting", at.Seconds(), t.Count, t.P50, t.P99, t.Max, refused, waiting)
	}
	return nil
}

func (r *run) profile(ctx context.Context) error {
	if r.ProfileDir == "" {
		return nil
	}
	if !r.ProfilePhases {
		return r.profileMiddle(ctx, r.ProfileDir, 0, r.spec.Length())
	}
	var from time.Duration
	for i, p := range r.spec.Phases {
		length := workload.Seconds(p.Seconds)
		if err := r.profileMiddle(ctx, filepath.Join(r.ProfileDir, fmt.Sprint("phase-", i)), from, length); err != nil {
			return err
		}
		from += length
	}
	return nil
}

// profileMiddle profiles the middle half of a stretch of the run, for at most 30 s.
func (r *run) profileMiddle(ctx context.Context, dir string, from, length time.Duration) error {
	if !r.until(ctx, from+length/4) {
		return nil
	}
	return r.profileInto(ctx, dir, min(length/2, 30*time.Second))
}

func (r *run) profileInto(ctx context.Context, dir string, length time.Duration) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	var wg sync.WaitGroup
	take := func(name string, from func() (fleet.Profiles, error)) {
		wg.Go(func() {
			p, err := from()
			for suffix, profile := range map[string][]byte{".cpu": p.CPU, ".heap": p.Heap, ".trace": p.Trace} {
				if len(profile) > 0 {
					err = errors.Join(err, os.WriteFile(filepath.Join(dir, name+suffix), profile, 0o644))
				}
			}
			if err != nil {
				r.say("no profile of %s: %v", name, err) // a fault may have ended it
			}
		})
	}
	take("driver", func() (fleet.Profiles, error) { return fleet.OwnProfiles(ctx, length) })
	for i, part := range slices.Concat(r.keepers, r.workers[:1]) {
		name := "worker"
		if i < len(r.keepers) {
			name = controllerName(i)
		}
		take(name, func() (fleet.Profiles, error) { return fleet.Call[fleet.Profiles](ctx, part, "Profile", length) })
	}
	wg.Wait()
	r.say("profiles are in %s", dir)
	return nil
}
