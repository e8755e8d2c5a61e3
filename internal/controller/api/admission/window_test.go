package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// elsewhere has other controllers take a tenant's writes at an even rate.
func (p *plant) elsewhere(rate int, length time.Duration, r Request) {
	p.all.Go(func() {
		for range int(length.Seconds() * float64(rate)) {
			p.apply(r, true)
			time.Sleep(time.Second / time.Duration(rate))
		}
	})
}

// A collection or a snapshot slows every step of a commit for seconds, and leaves the applier half idle.
func TestASpellOfLongCommitsFormsNoQueue(t *testing.T) {
	t.Parallel()
	for _, runQueue := range []time.Duration{0, 2 * timing.Crowded} {
		simulate(t, 6*peak, func(t *testing.T, p *plant) {
			const long = 120 * time.Millisecond
			p.perHostEdit = 10 * time.Nanosecond
			p.commit.Store(int64(15 * time.Millisecond))
			all := p.offer(3*peak, 4*time.Second, p.kestrel)
			time.Sleep(time.Second)
			p.commit.Store(int64(long))
			p.runQueue.Store(int64(runQueue))
			p.all.Wait()
			want(t, fmt.Sprint("with a run queue of ", runQueue), all, len(all.refused) == 0 && p99(all.served) < long+timing.Beat)
		})
	}
}

func TestTheWindowFillsTheLogAndKeepsItsLineShortWhateverThePath(t *testing.T) {
	t.Parallel()
	for _, commit := range []time.Duration{2 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
		const capacity = 8 * peak
		simulate(t, capacity, func(t *testing.T, p *plant) {
			p.perHostEdit = 0
			p.commit.Store(int64(commit))
			p.offer(3*capacity/2, 4*time.Second, p.kestrel)
			time.Sleep(2 * time.Second)
			p.line(&p.logFree, 0)
			p.mu.Lock()
			idle := p.idle
			p.longestLogLine = 0
			p.mu.Unlock()
			time.Sleep(2 * time.Second)
			p.mu.Lock()
			if idle = p.idle - idle; idle > 2*timing.Batch || p.longestLogLine > 2*timing.Crowded {
				t.Errorf("with commits of %v the log was idle for %v, and a command could have waited %v", commit, idle, p.longestLogLine)
			}
			p.mu.Unlock()
			p.all.Wait()
		})
	}
}

func TestAWideTenantsJobGetsWhatTheLogHasToSpare(t *testing.T) {
	t.Parallel()
	const commit, length = 60 * time.Millisecond, 3 * time.Second
	for capacity, fits := range map[int]bool{4 * peak: true, 3 * peak: false} {
		simulate(t, capacity, func(t *testing.T, p *plant) {
			p.perHostEdit = 5 * time.Nanosecond
			p.commit.Store(int64(commit))
			others := p.offer(2*peak, length+time.Second, p.kestrel)
			time.Sleep(time.Second)
			create := Request{Tenant: 10_000, Edits: 1, Hosts: 4000}
			p.elsewhere(4000, length, create)
			job := p.offer(1000, length, always(create))
			p.all.Wait()
			want(t, "the others", others, len(others.refused) == 0 && p99(others.served) < commit+2*timing.Crowded)
			want(t, "the job", job, !fits || len(job.refused) == 0 && p99(job.served) < time.Second/2)
		})
	}
}

func TestAControllerThatLagsTheLeaderAddsNoQueueToItsLag(t *testing.T) {
	t.Parallel()
	simulate(t, 20*peak, func(t *testing.T, p *plant) {
		const lag, length = 200 * time.Millisecond, 3 * time.Second
		p.mu.Lock()
		p.lags, p.perHostEdit = true, 0
		p.mu.Unlock()
		all := p.offer(2*peak, length, p.kestrel)
		for range length / timing.Batch { // the others' writes keep its applier so far behind
			p.line(&p.logFree, max(lag-p.line(&p.logFree, 0), 0))
			time.Sleep(timing.Batch)
		}
		p.all.Wait()
		want(t, "all", all, len(all.refused) == 0 && p99(all.served) < lag+timing.Retry)
	})
}

// They are a second of the log's work, beside three of grants, and get two turns in three.
func TestABusyTenantsRevocationsKeepTheirTurnsInABacklog(t *testing.T) {
	t.Parallel()
	const capacity = 5 * peak
	simulate(t, capacity, func(t *testing.T, p *plant) {
		p.perHostEdit = 0
		p.commit.Store(int64(50 * time.Millisecond))
		p.SetLeader(2)
		p.write(Request{}, new(tally))
		grants := p.offer(30*capacity, timing.Retry, func() Request { r := p.kestrel(); r.Revokes, r.Hosts = false, 1; return r })
		busy := p.offer(10*capacity, timing.Retry, always(Request{Tenant: 10_000, Edits: 1, Hosts: 1, Revokes: true}))
		p.all.Wait()
		want(t, "the grants", grants, len(grants.refused) == 0)
		want(t, "the revocations", busy, len(busy.refused) == 0 && p99(busy.served) < 7*time.Second/4)
	})
}
