package device

import (
	"errors"
	"fmt"
	"math"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"github.com/palisade-cloud/palisade/internal/host/nft"
)

// The host's own firewall can drop all that VMs send to the outside, as Docker's does by default, and the filter's counters show nothing.
// Other people's rules cannot be judged by reading them, so VMs' packets are counted before and after them.

var (
	countGate      = nft.Steps(fromGate, nft.Rule{&expr.Counter{}})
	beforeFirewall = hook("before_firewall", nftables.ChainHookForward, countGate)
	afterFirewall  = func() chain {
		c := hook("after_firewall", nftables.ChainHookForward, countGate)
		c.Priority = new(nftables.ChainPriority(math.MaxInt32 - 1))
		return c
	}()
)

// firewall is what is known of the host's own.
type firewall struct {
	entered, passed uint64
	// closed names a forward chain whose policy is to drop. Once it has let a VM's packet through, the rest is the operator's choice.
	closed          string
	admits, refuses bool
}

// FirewallFaults names a firewall that drops by default, has dropped VMs' packets, and has passed none.
func (r *Rules) FirewallFaults() ([]string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	entered, err := r.count(beforeFirewall)
	passed, passedErr := r.count(afterFirewall)
	if err = errors.Join(err, passedErr); err != nil {
		return nil, err
	}
	f := &r.firewall
	if entered < f.entered {
		f.entered, f.passed = 0, 0 // The rules have been written again.
	}
	somePassed, someDropped := passed > f.passed, entered+f.passed > passed+f.entered
	f.entered, f.passed = entered, passed
	f.admits = f.admits || somePassed
	if someDropped || f.refuses {
		closed, err := r.closedChain()
		if err != nil {
			return nil, err
		}
		if closed != f.closed {
			f.closed, f.admits = closed, false
		}
		f.refuses = closed != "" && !f.admits && !somePassed
	}
	if !f.refuses {
		return nil, nil
	}
	return []string{fmt.Sprintf("its firewall drops what its VMs send to the outside: have chain %s accept all that is forwarded from and to %s", f.closed, GateName)}, nil
}

func (r *Rules) count(c chain) (uint64, error) {
	rules, err := r.conn.GetRules(c.Table, c.Chain)
	for _, rule := range rules {
		for _, e := range rule.Exprs {
			if counter, is := e.(*expr.Counter); is {
				return counter.Packets, nil
			}
		}
	}
	return 0, err
}

func (r *Rules) closedChain() (string, error) {
	chains, err := r.conn.ListChains()
	for _, c := range chains {
		sees := c.Table.Family == nftables.TableFamilyIPv4 || c.Table.Family == nftables.TableFamilyINet
		if sees && c.Hooknum != nil && *c.Hooknum == *nftables.ChainHookForward && c.Policy != nil && *c.Policy == nftables.ChainPolicyDrop {
			return fmt.Sprintf("%s of table %s", c.Name, c.Table.Name), nil
		}
	}
	return "", err
}
