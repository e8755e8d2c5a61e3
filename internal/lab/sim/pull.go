package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/pulls"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	agent "github.com/palisade-cloud/palisade/internal/host/agent/core"
)

// puller is a controller's server of pulls, for one run of its process. It is also that server's pulls.Source.
type puller struct {
	*replica.Replica
	c      *controller
	server *pulls.Server
	// wakes counts the planned calls of Send, of which only the latest is made.
	wakes   [pulls.Classes]int
	sending [pulls.Classes]bool
	// turnTime is how long a sender is busy with a turn. A story sets it, so that a few small answers stand for many large ones.
	turnTime time.Duration
}

func (c *controller) newPuller() *puller {
	p := &puller{Replica: c.replica, c: c}
	cfg := pulls.Config{Source: p, WantRead: p.wantRead, WantSend: p.wantSend}
	for class := range cfg.Salts {
		cfg.Salts[class] = c.rng.Uint64()
	}
	p.server = pulls.New(cfg)
	return p
}

// Pull notes what kind of answer the replica gives.
func (p *puller) Pull(now time.Time, host id.Host, key wire.Key, request *wire.Pull) (*wire.Pulled, error) {
	answer, err := p.Replica.Pull(now, host, key, request)
	if err != nil {
		return nil, err
	}
	w := p.c.w
	if answer.NewDirectory && !answer.Reset {
		w.saw(FellBehind)
	} else if !answer.Reset && !request.VMs && len(request.Tenants) == 0 {
		w.saw(UpdatePulled)
	}
	for _, t := range answer.Tenants {
		w.noteSnapshot(t.Snapshot)
		switch {
		case t.From == 0 && request.Tenants.HeadOf(t.Tenant, 0) != 0 && !answer.Reset:
			w.saw(TenantReplaced)
		case t.To < answer.Update.To:
			w.saw(CatchupCut)
			fallthrough
		case t.From != 0:
			w.saw(UpdatePulled)
		}
	}
	return answer, nil
}

// noteSnapshot remembers one that a replica has made, if hosts may lend it to each other.
func (w *world) noteSnapshot(b []byte) {
	if len(b) >= wire.LeastCopy && !slices.Contains(w.snapshots, wire.SumOf(b)) {
		w.snapshots = append(w.snapshots, wire.SumOf(b))
	}
}

func (p *puller) wantRead() {
	p.c.later(0, func() {
		done := p.server.BeginRead()
		p.c.read(func() { done(true) })
	})
}

func (p *puller) wantSend(class pulls.Class) {
	if !p.sending[class] {
		p.sending[class] = true
		p.sendAfter(p.c.between(0, 300*time.Microsecond), class)
	}
}

func (p *puller) sendAfter(wait time.Duration, class pulls.Class) {
	p.wakes[class]++
	c, wake := p.c, p.wakes[class]
	c.later(wait, func() {
		if p.wakes[class] != wake {
			return
		}
		p.sending[class] = false
		post := func(to policy.Endpoint, b []byte) { c.w.sendDatagram(c.node, c.endpoint(), to, b) }
		wait := p.server.Send(c.clock(), class, post)
		if wait == 0 && p.turnTime > 0 {
			wait, p.sending[class] = p.turnTime, true
		}
		p.sendAfter(max(wait, timing.Step/100), class)
	})
}

// Prepare implements agent.Env.
func (p *process) Prepare(a *agent.Aside) {
	p.w.saw(EditSetAside)
	takes := cmp.Or(p.prepareTime, p.spread(10*time.Microsecond, 30*time.Millisecond))
	p.after(takes, func() { p.handle(func(now time.Time) { p.core.Prepared(now, a) }) })
}

// Decode implements agent.Env.
func (p *process) Decode(request *agent.Pull, encoded []byte) {
	answer := new(wire.Pulled)
	p.w.must(answer.Decode(encoded))
	for _, t := range answer.Tenants {
		if len(t.Snapshot) >= wire.LeastCopy && !slices.Contains(p.w.snapshots, wire.SumOf(t.Snapshot)) {
			p.w.fail(NoCrash, "%s loads a snapshot that no replica made", p.name)
			return
		}
	}
	pulled, err := agent.Decode(answer, p.host.id)
	p.w.must(err)
	if p.handling == wire.KindVia {
		p.w.saw(PullRelayed)
	}
	takes := p.pullTime
	for _, k := range pulled.Catchups {
		if k.Table == nil {
			continue
		}
		if !pulled.Reset {
			p.w.saw(Loading)
		}
		takes += cmp.Or(p.loadTime, p.spread(10*time.Microsecond, 30*time.Millisecond))
		break
	}
	if p.loadTime != 0 {
		p.prepareSlowly(pulled.Catchups, takes)
	}
	p.pulledAt = max(p.pulledAt, p.now.Add(takes))
	p.after(takes, func() { p.handle(func(now time.Time) { p.core.Pulled(now, request, pulled, nil) }) })
}
