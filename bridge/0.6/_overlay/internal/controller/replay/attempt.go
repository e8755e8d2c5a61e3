package replay

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A change that resizes a VM, and leaves it moving to the same host, makes that host's Used drift from the sum of its VMs.
// A load counts afresh, so a controller had the drifts since its own last load, and nothing says when that was.
// The history has each such change, though, and the log's checks tell which of them a result rested on.

// drift is by how much one change has left a host's Used too high.
type drift struct {
	version id.Version
	host    string
	by      model.Size
}

// attempt meets a failed check by going back to the last good one, and giving the hosts the drifts since each possible load in turn.
// No client was told of a write after the log's last check, so from there all voters go on with no drift.
func (l Log) attempt(through id.Version, with applier) (*Result, error) {
	driftsAt := map[id.Version][]drift{}
	run := func() (*Result, error) {
		return l.run(through, func(r *Result, c *apply.Command) model.Result {
			version := r.State.Ledger().Version()
			if drifts, set := driftsAt[version]; set || version == r.lastCheck {
				r.State.Recount(byHost(drifts))
			}
			return with(r, c)
		})
	}
	r, err := run()
	for err == nil && r.failsCheck() {
		failed := r
		sound, drifts := failed.Fault.Sound, l.driftsUpTo(failed)
		for first := 0; err == nil && r.failsCheck() && r.Fault.Sound == sound; first++ {
			if first > len(drifts) {
				return failed, nil
			}
			driftsAt[sound] = drifts[first:]
			r, err = run()
		}
	}
	return r, err
}

func (r *Result) failsCheck() bool { return r.Fault != nil && !r.Fault.Panicked }

func byHost(drifts []drift) map[string]model.Size {
	sums := map[string]model.Size{}
	for _, d := range drifts {
		sums[d.host] = sums[d.host].Plus(d.by)
	}
	return sums
}

// driftsUpTo lists, in order, those up to a replay's fault.
func (l Log) driftsUpTo(r *Result) (drifts []drift) {
	type step struct {
		version id.Version
		model.VMChange
	}
	var steps []step
	note := func(record *model.Record) {
		for _, c := range record.VMs {
			if _, moves := valueOf(c, model.ValueTarget); moves || slices.Contains(c.Did, "resize") {
				steps = append(steps, step{record.Version, c})
			}
		}
	}
	history.EachRecord(l.HistoryDir, r.Loaded, note)
	for _, s := range r.Steps {
		for i := 0; i < len(s.Records) && s.Version <= r.Fault.Sound; i++ {
			note(&s.Records[i])
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.version, b.version) })
	targets := map[id.VM]string{}
	for _, s := range steps {
		if target, moves := valueOf(s.VMChange, model.ValueTarget); moves {
			targets[s.ID] = target.To
		} else if targets[s.ID] != "" {
			drifts = append(drifts, drift{s.version, targets[s.ID], shrinkage(s.VMChange)})
		}
	}
	return drifts
}

// shrinkage is by how much less a VM's move would reserve after a change. A number that stays counts as zero on both sides.
func shrinkage(c model.VMChange) model.Size {
	size := func(cpus, memory string) (s model.Size) {
		s.CPUs, _ = strconv.Atoi(cpus)
		s.MemoryMiB, _ = strconv.Atoi(memory)
		return s.WithOverhead()
	}
	cpus, _ := valueOf(c, "cpus")
	memory, _ := valueOf(c, "memory_mib")
	return size(cpus.From, memory.From).Minus(size(cpus.To, memory.To))
}

func valueOf(c model.VMChange, name string) (model.Value, bool) {
	if i := slices.IndexFunc(c.Values, func(v model.Value) bool { return v.Name == name }); i >= 0 {
		return c.Values[i], true
	}
	return model.Value{}, false
}
