package main

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

// These are two of the operations of guestSample.
const itsMove, itsGrowth = 1, 2

// guestSample has a guest flush an entry each second, read its ledger, and hear itself as its own peer.
// It is saved at 10 s, moved at 20 s, grown at 30 s and restored at 80 s. The gate is open from 40 s to 50 s.
func guestSample() *record {
	r := &record{Format: recordFormat, Tenants: 1, Ended: 100 * second, Peers: map[string]string{"db": "db"}}
	for _, o := range []operation{
		{Kind: takeSnapshot, Asked: 10 * second, Snapshot: "saved"},
		{Kind: liveMove, Asked: 20 * second, Target: "host1"},
		{Kind: grow, Asked: 30 * second, DiskMiB: 2},
		{Kind: restore, Asked: 80 * second, Snapshot: "saved"},
	} {
		o.VM, o.Asked = "db", o.Asked+ms
		o.Done, o.Settled = o.Asked+second/2, o.Asked+3*second
		r.Operations = append(r.Operations, &o)
	}
	next := report{VM: "db", Boot: "first", Host: "host0", Sectors: sectorsPerMiB}
	for next.At < r.Ended {
		next.At, next.Number = next.At+second, next.Number+1
		kinds := []reportKind{flushed, readLedger}
		switch next.At {
		case 21 * second:
			next.Host = "host1"
		case 31 * second:
			next.Sectors *= 2
		case 81 * second:
			next.Boot, next.Number, kinds = "second", 10, kinds[1:]
		}
		for _, next.Kind = range kinds {
			next.Serial++
			r.Reports = append(r.Reports, next)
		}
		r.Reports = append(r.Reports, report{VM: "db", Boot: next.Boot, Kind: heardPeer, Number: 1, At: next.At})
	}
	r.edit(40*second, client.RoleTenant, setRules(gateGroup, []client.Rule{ingress(gatePort)}))
	r.edit(50*second, client.RoleTenant, client.Edit{RemoveRule: &client.RemoveRule{Group: gateGroup, Rule: new(ingress(gatePort))}})
	return r
}

// altered changes the reports of some kinds between two times.
func altered(from, to instant, alter func(*report), kinds ...reportKind) func(*record) {
	return func(r *record) {
		for i, got := range r.Reports {
			for _, kind := range kinds {
				if got.Kind == kind && from <= got.At && got.At <= to {
					alter(&r.Reports[i])
				}
			}
		}
	}
}

func TestRealGuestsAreHeldToTheirLedgers(t *testing.T) {
	// overtaken alters a report, and has it change places with the next of its kind.
	overtaken := func(i int, alter func(*report)) func(*record) {
		return func(r *record) {
			alter(&r.Reports[i])
			r.Reports[i], r.Reports[i+3] = r.Reports[i+3], r.Reports[i]
		}
	}
	rebooted := func(lost int, unplugged ...string) func(*record) {
		return func(r *record) {
			altered(60*second, 80*second, func(got *report) { got.Boot, got.Kind, got.Number = "extra", readLedger, got.Number-1-lost }, flushed, readLedger)(r)
			r.Faults = []*fault{{Hosts: unplugged, PowerOff: true, Start: 59 * second, End: 60 * second}}
		}
	}
	restoredWith := func(more int) func(*record) {
		return altered(81*second, forever, func(got *report) { got.Number += more }, flushed, readLedger)
	}
	stalled := func(r *record) {
		r.Operations, r.Reports = r.Operations[:itsGrowth], slices.DeleteFunc(r.Reports, func(got report) bool { return got.At > 25*second || got.At > 20*second && got.Kind == heardPeer })
		r.Reports = append(r.Reports, report{VM: "db", Boot: "first", Kind: flushed, Number: 26, At: 200 * second})
	}
	endedBeside := func(f fault) func(*record) {
		return func(r *record) {
			altered(21*second, forever, func(got *report) { got.Number++ }, heardPeer)(r)
			f.Hosts, f.Start, f.End = []string{"host1"}, 20*second, 22*second
			r.Faults = []*fault{&f}
		}
	}
	passes := func(cue instant) func(*record) {
		return func(r *record) {
			r.Reports = append(r.Reports, report{VM: "db", Kind: passedGate, Number: int(cue), At: 52 * second})
		}
	}
	failedMove := func(faulty string) func(*record) {
		return func(r *record) {
			r.Operations[itsMove].Error = "failed"
			r.Faults = []*fault{{Hosts: []string{faulty}, Start: 19 * second, End: 21 * second}}
		}
	}
	drainedBeside := func(host string, doctor func(*record)) func(*record) {
		return func(r *record) {
			doctor(r)
			r.Faults = []*fault{{Hosts: []string{host}, Drains: true, Start: 19 * second, End: 61 * second}}
		}
	}
	elsewhere := func(r *record) { r.Operations[itsMove].Target = "host2" }
	// cuedLate has the guest hear the audit's time two entries late.
	cuedLate := func(doctor func(*record)) func(*record) {
		return func(r *record) {
			doctor(r)
			altered(0, forever, func(got *report) { got.Cue = got.At - 2*second }, flushed, readLedger)(r)
			r.Untimed = true
		}
	}
	panicked := func(answer string) func(*record) {
		return func(r *record) { r.Operations[itsGrowth].Kind, r.Operations[itsGrowth].Error = panicInMove, answer }
	}
	tryDoctorings(t, guestSample, doctorings{
		"nothing":                      {func(*record) {}, nil},
		"a power cut":                  {rebooted(0, "host1"), nil},
		"a power cut loses a write":    {rebooted(1, "host1"), []string{writesKept}},
		"a restart with its last host": {rebooted(0, "host0"), []string{keepsRunning}},
		"a move leaves a hole":         {altered(21*second, 21*second, func(got *report) { got.Flaws++ }, readLedger), []string{writesKept}},
		"an entry is written twice":    {altered(25*second, 25*second, func(got *report) { got.Number, got.Serial = got.Number-1, got.Serial-2 }, flushed), []string{oneCopy}},
		"a report is overtaken":        {overtaken(0, func(*report) {}), nil},
		"and tells of a flaw":          {overtaken(1, func(got *report) { got.Flaws++ }), []string{writesKept}},
		"and repeats an entry":         {overtaken(0, func(got *report) { got.Number++ }), []string{oneCopy}},
		"an old boot runs on":          {altered(100*second, 100*second, func(got *report) { got.Boot = "first" }, readLedger), []string{keepsRunning, oneCopy}},
		"a snapshot from before":       {restoredWith(-1), []string{snapshotsTrue}},
		"a snapshot at its end":        {restoredWith(1), nil},
		"a snapshot from after":        {restoredWith(2), []string{snapshotsTrue}},
		"a snapshot before a late cue": {cuedLate(restoredWith(3)), nil},
		"a snapshot after a late cue":  {cuedLate(restoredWith(4)), []string{snapshotsTrue}},
		"a move fails by a panic":      {panicked("the guest's kernel panicked"), nil},
		"and gives another cause":      {panicked("no room"), []string{operationsWork}},
		"a restore does nothing":       {restoredWith(70), []string{snapshotsTrue}},
		"a move goes elsewhere":        {elsewhere, []string{movesArrive}},
		"as its target is drained":     {drainedBeside("host2", elsewhere), nil},
		"as its source is drained":     {drainedBeside("host0", elsewhere), []string{movesArrive}},
		"a drain restarts a guest":     {drainedBeside("host1", rebooted(0)), []string{keepsRunning}},
		"a move has no answer":         {func(r *record) { r.Operations[itsMove].Unanswered = true }, []string{operationsEnd}},
		"a move ends a connection":     {altered(21*second, forever, func(got *report) { got.Number++ }, heardPeer), []string{connectionsKept}},
		"a move stalls a connection":   {stalled, []string{connectionsKept}},
		"and a host lost its records":  {endedBeside(fault{Forgets: true}), nil},
		"and a host was only dark":     {endedBeside(fault{Silent: true}), []string{connectionsKept}},
		"a disk stays small":           {func(r *record) { r.Operations[itsGrowth].DiskMiB++ }, []string{disksGrow}},
		"a move fails with its target": {failedMove("host1"), nil},
		"a move fails with a stranger": {failedMove("host2"), []string{operationsWork}},
		"a call as the gate shuts":     {passes(49 * second), nil},
		"a call after that":            {passes(51 * second), []string{oneFirewall}},
	})
}
