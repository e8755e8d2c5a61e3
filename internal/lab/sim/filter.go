package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// A process is also its agent's filter.Filter, so that a fault can strike just before or just after any call.

var errInjected = errors.New("a simulated fault")

func (p *process) call(op func() error) error {
	if err := p.spring(); err != nil {
		return err
	}
	if err := op(); err != nil {
		return err
	}
	return p.spring()
}

func (p *process) spring() (err error) {
	if trap := p.trap; trap != nil && !p.ended() && !p.w.frozen && p.chance(0.25) {
		p.trap = nil
		err = trap()
	}
	if p.ended() {
		return errInjected
	}
	return err
}

// write is a call that needs the filter's tables. A filter starts its new life only in State.
func (p *process) write(op func() error) error {
	return p.call(func() error {
		if p.flushed {
			return errInjected
		}
		return op()
	})
}

// State implements filter.Filter.
func (p *process) State() (s filter.State, err error) {
	err = p.call(func() error {
		s, err = p.filter.State()
		s.NATAddr = p.natAddr
		return err
	})
	if err == nil && s.Token == p.token {
		p.flushed = false
		if p.life.token != s.Token {
			p.life = filterLife{s.Token, p.now}
		}
	}
	return s, err
}

// Apply implements filter.Filter.
func (p *process) Apply(u *policy.Update) error {
	if p.refusesLoads && len(u.Loads) > 0 {
		return errInjected
	}
	return p.write(func() error {
		if u.Reset && p.leased() {
			p.w.saw(ResetUnderLease)
		}
		p.observeUpdate(u)
		if u.Network == nil { // a tenant that leaves the host is dropped with a new profile, and is not shed
			p.checkLags(u.Drops)
			p.blameBacklogs(u.Drops)
			p.blameSnapshots(u.Drops)
		}
		if err := p.filter.Apply(u); err != nil {
			return err
		}
		if u.Network != nil {
			p.secrets, p.knownNAT, p.closedNATs = u.Network.Secrets, u.Network.KnownNAT, slices.Clone(u.Network.Leaving)
			p.outside = u.Network.Outside
		}
		if s, _ := p.filter.State(); s.Expiry.Last != 0 {
			p.w.saw(RuleEndedByHost)
		}
		p.checkRoutes(u)
		p.noteLags(u)
		p.shed.Observe(u, p.noteShedding)
		for _, load := range u.Loads {
			p.tables[load.Tenant] = load.Table
		}
		if len(u.Loads) > 0 {
			p.w.checkLease(p.machine)
		}
		return nil
	})
}

// observeUpdate notes the paths that an update takes, and holds the agent up for as long as its filter needs for it.
func (p *process) observeUpdate(u *policy.Update) {
	if len(u.Behind) > 0 {
		p.w.saw(TenantLeftBehind)
	}
	var takes time.Duration
	for _, e := range u.Edits {
		takes += p.applyTime * time.Duration(len(e.Ops))
	}
	if takes > 0 {
		p.busyUntil = p.now.Add(takes)
		p.after(takes, p.pause())
	}
}

// Remember implements filter.Filter.
func (p *process) Remember(memo []byte) error {
	return p.write(func() error { return p.filter.Remember(memo) })
}

// EndLease implements filter.Filter.
func (p *process) EndLease() error {
	return p.write(func() error { return p.filter.EndLease() })
}

// Extend implements filter.Filter.
func (p *process) Extend(t time.Time) error {
	if p.beforeExtend != nil {
		p.beforeExtend()
	}
	return p.write(func() error {
		if p.handling == wire.KindVia && !p.w.net.open(p.node, p.w.controllers[0].node) {
			p.w.saw(GrantRelayed)
		}
		if p.handling == wire.KindVouch {
			p.w.saw(Vouched)
			p.w.vouchedFor(p.host)
		} else {
			p.renewedAt = p.w.now
		}
		if p.handling != wire.KindVouch && p.versionless {
			p.w.saw(Waived)
			p.w.vouchedFor(p.host)
		}
		p.w.checkLapse(p.host)
		defer p.w.checkLease(p.machine)
		return p.filter.Extend(t)
	})
}
