package usage

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// No controller has watched an outage, a stopped clock, or a long time in which no sheet could be written.
// Such a time gets what each asset held at both its ends, and the hosts are asked what ran in it.

// recordOf stands for all that a host has had in an unwatched time, as straysOf does after a restore.
func recordOf(h id.Host) model.Asset { return model.Asset{VM: 1<<32 | id.VM(h)} }

// filled is the asset whose spans are the unwatched times that are counted. One is unseen if that count may lack something which no host can tell.
var filled = model.Asset{VM: 2 << 32}

// isGuessed reports whether a long time may never have passed, since only wall clocks or the operator have told its length.
func isGuessed(gap Period, cal model.Calendar) bool {
	return gap.length() > longestClaim && slices.ContainsFunc(cal, func(s model.Setting) bool { return s.AfterGap && SecondOf(s.From.Reading()) >= gap.From })
}

// fill returns the rows of the time between a sheet and some later rows, and what to ask the hosts of that time.
func (k *Keeper) fill(last sheet, gap Period, now scene, later func(add func(*row))) (rows []row, asked questions, _ error) {
	asked = questions{}
	for _, h := range now.HostIDs() {
		asked.addUnseen(h, recordOf(h), gap)
		if now.absent[h] != model.HostDark { // One that is long dead would otherwise leave every outage in doubt.
			rows = append(rows, row{Asset: recordOf(h), spans: []span{{Period: gap, evidence: unseen}}})
		}
	}
	mark := span{Period: gap, evidence: unseen}
	if !isGuessed(gap, now.Calendar()) {
		before, err := k.heldAtEnd(last)
		if err != nil {
			return nil, nil, err
		}
		same := true
		later(func(r *row) {
			after, held := r.at(gap.To)
			was := before[r.Asset]
			if held {
				delete(before, r.Asset)
				same = same && was.reserves() == after.reserves()
				rows = append(rows, row{Asset: r.Asset, spans: []span{between(was, after, gap)}})
			}
		})
		if same && len(before) == 0 {
			mark.evidence = recounted
		}
	}
	return append(rows, row{Asset: filled, spans: []span{mark}}), asked, nil
}

// heldAtEnd returns what each asset held in a sheet's last second.
func (k *Keeper) heldAtEnd(last sheet) (map[model.Asset]span, error) {
	held := map[model.Asset]span{}
	return held, k.reading([]sheet{last}, func(files []*file) error {
		return mergeRows(files, model.Asset{Tenant: id.Fleet + 1}, func(r *row) bool {
			if s, found := r.at(last.To - 1); found {
				held[r.Asset] = s
			}
			return true
		})
	})
}

// at returns what the controllers saw of an asset in a second.
func (r *row) at(t Second) (span, bool) {
	for _, s := range r.spans {
		if s.evidence != recounted && s.overlaps(Period{t, t + 1}) {
			return s, true
		}
	}
	return span{}, false
}

// reserves is what it holds whether or not its VM runs.
func (s span) reserves() model.Holds {
	s.holds[model.HeldCPUs], s.holds[model.HeldMemoryMiB] = 0, 0
	return s.holds
}

func (s span) mayRun() bool { return s.evidence == unseen || s.holds[model.HeldCPUs] > 0 }

// between is what an asset has held at the least from one of its spans to another. The first is zero if the asset is newer.
func between(was, after span, gap Period) span {
	s := span{Period: gap, holds: was.reserves()}
	for i, n := range after.holds {
		s.holds[i] = min(s.holds[i], n)
	}
	if s.holds[model.HeldAddresses] > 0 && (was.mayRun() || after.mayRun()) {
		s.evidence = unseen
	}
	return s
}
