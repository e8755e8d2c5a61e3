package usage

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// questions are what each host has yet to tell. They pass from sheet to sheet, so that each is answered once, whoever leads.
type questions map[id.Host]*untold

type untold struct {
	// Unseen has the times for which the controllers could not tell whether its VMs ran.
	Unseen []stay `cbor:"1,keyasint,omitempty"`
	// Left has the VMs whose last bytes there are not booked. Each left at its period's end.
	Left []stay `cbor:"2,keyasint,omitempty"`
}

type stay struct {
	_        struct{} `cbor:",toarray"`
	Tenant   id.Tenant
	VM       id.VM
	From, To Second
}

func (s stay) asset() model.Asset { return model.Asset{Tenant: s.Tenant, VM: s.VM} }

func (q questions) of(h id.Host) *untold {
	if q[h] == nil {
		q[h] = new(untold)
	}
	return q[h]
}

func (q questions) addUnseen(h id.Host, a model.Asset, in Period) {
	if in.length() > 0 {
		q.of(h).Unseen = append(q.of(h).Unseen, stay{Tenant: a.Tenant, VM: a.VM, From: in.From, To: in.To})
	}
}

func (q questions) addLeft(h id.Host, a model.Asset, at Second) {
	q.of(h).Left = append(q.of(h).Left, stay{Tenant: a.Tenant, VM: a.VM, To: at})
}

// add joins stays that follow each other, so a host that is unseen for long costs no more.
func (q questions) add(more questions) {
	for h, added := range more {
		open := q.of(h)
		all := slices.Concat(open.Unseen, added.Unseen)
		slices.SortFunc(all, func(a, b stay) int { return cmp.Or(a.asset().Compare(b.asset()), cmp.Compare(a.From, b.From)) })
		open.Unseen, open.Left = nil, append(open.Left, added.Left...)
		for _, s := range all {
			if n := len(open.Unseen); n > 0 && open.Unseen[n-1].asset() == s.asset() && open.Unseen[n-1].To == s.From {
				open.Unseen[n-1].To = s.To
			} else {
				open.Unseen = append(open.Unseen, s)
			}
		}
	}
}

// unseenSince is zero if there is nothing to ask of a host's runs.
func (q questions) unseenSince(h id.Host) int64 {
	if q[h] == nil || len(q[h].Unseen) == 0 {
		return 0
	}
	return int64(slices.MinFunc(q[h].Unseen, func(a, b stay) int { return cmp.Compare(a.From, b.From) }).From)
}

// answer drops the questions that a host's offer settles, and returns the hours that it has for them.
func (q questions) answer(h id.Host, o offer, st *store.View) (rows []row) {
	open, now := q.of(h), Second(o.asked.Now)
	told := now - longestBlink // The host may yet tell of any later time, since the call was on its way for a while.
	runs := map[model.Asset][]vm.Run{}
	for _, run := range o.Runs {
		runs[assetOf(run)] = append(runs[assetOf(run)], run)
	}
	for i, s := range open.Unseen {
		r, rest := row{Asset: s.asset()}, Period{s.From, s.To}
		if o.asked.RunsSince == 0 || s.From < Second(o.asked.RunsSince) {
			continue
		}
		if isStrays(r.Asset) {
			rows = append(rows, listStrays(s, o, told, st)...)
		}
		for _, run := range runs[r.Asset] {
			ran := spanOf(run, rest)
			r.addSpan(ran)
			rest.From = max(rest.From, ran.To)
		}
		rows, open.Unseen[i].From = append(rows, r), max(rest.From, told)
	}
	open.Unseen = slices.DeleteFunc(open.Unseen, func(s stay) bool { return s.From >= s.To })
	open.Left = slices.DeleteFunc(open.Left, func(s stay) bool { return s.To <= now && !slices.Contains(o.Counting, s.VM) })
	return rows
}

func assetOf(run vm.Run) model.Asset { return model.Asset{Tenant: run.Tenant, VM: run.VM} }

// spanOf returns the part of a run that lies in a period.
func spanOf(run vm.Run, in Period) span {
	return span{in.within(Period{Second(run.From), Second(run.To)}), model.Holds{model.HeldCPUs: run.Size.CPUs, model.HeldMemoryMiB: run.Size.MemoryMB}, recounted}
}

// giveUp marks the bytes of the VMs that have left a host which is now unheard, or gone. It returns their rows for a period.
func (q questions) giveUp(in Period, st *store.View, unheard map[id.Host]bool) (rows []row) {
	for h, open := range q {
		gone := st.Ledger().Host(h) == nil
		if gone || unheard[h] {
			for _, s := range open.Left {
				rows = append(rows, incomplete(s.asset(), in))
			}
			open.Left = nil
		}
		if gone || len(open.Unseen)+len(open.Left) == 0 {
			delete(q, h)
		}
	}
	return rows
}
