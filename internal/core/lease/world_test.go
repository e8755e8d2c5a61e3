package lease

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// world is a leader and hosts that acknowledge everything and renew at once, unless they are silent.
type world struct {
	rollout.Writer
	t          *testing.T
	now        time.Time
	tracker    *rollout.Tracker
	leader     *Leader
	planner    rollout.Planner
	vouched    map[id.Host]vouch
	dependants map[id.Host][]id.Host // by witness
	silent     map[id.Host]bool
	loading    map[id.Host][]id.Tenant
	sheds      bool            // all those tenants
	seen       rollout.Outcome // all commands' outcomes so far
}

// newWorld has hosts 1 to n, two to a rack, joined and with a settled panel.
func newWorld(t *testing.T, n id.Host) *world {
	w := &world{Writer: rollout.NewLedger(), t: t, now: time.Unix(1e9, 0), silent: map[id.Host]bool{}, loading: map[id.Host][]id.Tenant{}}
	w.vouched, w.dependants = map[id.Host]vouch{}, map[id.Host][]id.Host{}
	w.Begin(1, [32]byte{}, revision.Current)
	w.lead()
	w.run(step)
	w.addHosts(n)
	return w
}

func (w *world) addHosts(n id.Host) {
	for h := id.Host(1); h <= n; h++ {
		w.do(func() { w.AddHost(h, fmt.Sprint("rack", (h-1)/2)) })
		w.join(h, id.Token(h))
	}
	w.run(5 * time.Second)
}

// lead starts a leader that has heard nothing.
func (w *world) lead() {
	w.tracker = rollout.NewTracker(w.now, w.Freeze())
	w.leader, w.planner = NewLeader(w.now, 0, w.tracker), rollout.Planner{}
	w.leader.Book().CaughtUp(w.now, w.Version())
}

// renew has a host ask for its latest session now.
func (w *world) renew(r Renewal) wire.Verdict {
	h := w.Host(r.Host)
	r.Token, r.Session, r.Asked = h.Token, h.Latest, w.now.UnixNano()
	_, verdicts := w.leader.Book().Grant(w.now, w.Ledger, []Renewal{r})
	w.leader.Book().CaughtUp(w.now, w.Version())
	return verdicts[0]
}

func (w *world) do(command func()) id.Version {
	v := w.Next()
	command()
	w.tracker.Applied(w.now, w.Freeze(), w.Events())
	w.leader.Follow(w.now)
	return v
}

func (w *world) apply(c *rollout.Command) {
	w.do(func() {
		out := w.Apply(c)
		w.seen.Freed, w.seen.Fenced = append(w.seen.Freed, out.Freed...), append(w.seen.Fenced, out.Fenced...)
	})
}

func joinOf(h id.Host, token id.Token, after id.Session) *rollout.Command {
	at := policy.Endpoint{Addr: policy.Addr(h), Port: 1}
	return &rollout.Command{Join: &rollout.Join{Host: h, Token: token, After: after, Lease: timing.Lease, Tunnel: at, Witness: at}}
}

func (w *world) join(h id.Host, token id.Token) { w.apply(joinOf(h, token, w.Host(h).Latest)) }

func (w *world) change(t id.Tenant, ops ...policy.Op) id.Version {
	return w.do(func() { w.Change(t, ops) })
}

// place gives the tenant a VM on each host, at address 1000 times the tenant plus the host.
func (w *world) place(t id.Tenant, hosts ...id.Host) {
	for _, h := range hosts {
		a := policy.Addr(t)*1000 + policy.Addr(h)
		w.change(t, policy.Op{Kind: policy.PutVM, VM: policy.VM{ID: id.VM(a), Addr: a, Host: h, Groups: []id.Group{1}}})
	}
	w.run(step * 2)
}

func (w *world) rule(t id.Tenant, kind policy.OpKind) id.Version {
	return w.change(t, policy.Op{Kind: kind, Group: 1, Rule: policy.Rule{Direction: policy.Ingress}})
}

const step = 10 * time.Millisecond

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); {
		w.now = w.now.Add(step)
		for h := range w.Hosts() {
			if !w.silent[h.ID] && h.Live() != nil {
				a := &wire.Ack{Token: h.Token, Head: w.Version(), Leased: true, Loading: w.loading[h.ID]}
				if w.sheds {
					a.Shed = a.Loading
				}
				w.tracker.Hear(w.now, h.Slot(), a)
				w.leader.Hear(w.now, h.ID, w.Version(), w.witnessReport(h))
				w.renew(Renewal{Host: h.ID})
			}
		}
		var c rollout.Command
		w.leader.Review(w.now, &c)
		c.Advances = w.planner.Advances(w.now, w.tracker)
		if len(c.Advances)+len(c.Fences)+len(c.Losses) > 0 || c.Panel != nil || c.Resume {
			w.apply(&c)
		}
	}
}

// enforcedAfter runs until the change is confirmed, and fails unless that takes from least to most.
func (w *world) enforcedAfter(t id.Tenant, v id.Version, least, most time.Duration) {
	w.t.Helper()
	start := w.now
	for !w.Enforced(t, v) && w.now.Sub(start) <= most {
		w.run(step)
	}
	if took := w.now.Sub(start); took < least || took > most {
		w.t.Fatalf("version %d: enforced is %v after %v, want true after %v to %v", v, w.Enforced(t, v), took, least, most)
	}
}

func (w *world) stillPending(t id.Tenant, v id.Version, after time.Duration) {
	w.t.Helper()
	w.run(after)
	if w.Enforced(t, v) {
		w.t.Fatalf("version %d was confirmed within %v", v, after)
	}
}

func (w *world) witnesses() []id.Host {
	var list []id.Host
	for _, s := range w.Panel().Seats {
		list = append(list, s.Host)
	}
	slices.Sort(list)
	return list
}

// failOver goes on from a snapshot, as a replica that has only just caught up would.
func (w *world) failOver() {
	w.t.Helper()
	saved := joined(w.Snapshot())
	l, err := rollout.LoadLedger(saved, w.Revision())
	if err != nil {
		w.t.Fatal(err)
	}
	if !bytes.Equal(joined(l.Snapshot()), saved) {
		w.t.Fatal("a loaded ledger saves differently")
	}
	w.Writer = l
	w.lead()
}

func joined(pieces iter.Seq[[]byte]) (all []byte) {
	for piece := range pieces {
		all = append(all, piece...)
	}
	return all
}
