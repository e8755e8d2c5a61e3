package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/client"
)

func (a *audit) historyOf(t *tenant) (h *history) {
	a.note(func(r *record) { h = newHistory(acceptedInOrder(r.Changes), t.index) })
	return h
}

// tryExplain asks about flows between each tenant's VMs, now and at some earlier versions. Packets have been held to the same model.
func (a *audit) tryExplain(ctx context.Context) error {
	const moments = 5
	for _, t := range a.tenants {
		h, api := a.historyOf(t), a.operator.Tenant(t.id)
		for n := range moments {
			step := len(h.changes) * (moments - n) / moments
			s, explain := h.steps[step], api.Explain
			if n > 0 {
				explain = func(ctx context.Context, from, to, traffic string) (*client.Explanation, error) {
					return api.ExplainAt(ctx, client.AtVersion(h.version(step)), from, to, traffic)
				}
			}
			for from, a1 := range s.vms {
				for to, a2 := range s.vms {
					for traffic, p := range map[string]packet{"udp/5001": {Protocol: client.UDP, Port: 5001}, "tcp/5002": {Protocol: client.TCP, Port: 5002}, "icmp/8": {Protocol: client.ICMP}} {
						if from == to {
							continue
						}
						got, err := explain(ctx, from, to, traffic)
						if err != nil {
							return fmt.Errorf("explain at version %d: %w", h.version(step), err)
						}
						caller, called := &guest{VM: from, Host: a1.host}, &guest{VM: to, Host: a2.host}
						want := s.atWorst(forever).allows(caller, called, p.Protocol, p.Port)
						if want != s.atBest(0, forever).allows(caller, called, p.Protocol, p.Port) {
							continue // It depends on an expiry.
						}
						a.answer(explains, fmt.Sprint(from, " to ", to, " on ", traffic, " at version ", h.version(step)), fmt.Sprint(want), fmt.Sprint(got.Allowed))
					}
				}
			}
		}
	}
	return nil
}

// tryHistory looks for every accepted change in each controller's audit trail, whatever became of that controller's disk.
func (a *audit) tryHistory(ctx context.Context) error {
	for _, t := range a.tenants {
		h := a.historyOf(t)
		for i, direct := range a.direct {
			entries, err := client.All(direct.Tenant(t.id).Audit(ctx, client.AuditQuery{}))
			if err != nil {
				return err
			}
			listed := map[client.Version]int{}
			for _, e := range entries {
				listed[e.Version]++
			}
			wrong := slices.DeleteFunc(slices.Clone(h.changes), func(c *change) bool { return listed[c.Version] == 1 })
			a.answer(remembers, fmt.Sprint("the changes that ", a.controllers[i].name, " does not list once"), "0 []", fmt.Sprint(len(wrong), wrong[:min(1, len(wrong))]))
		}
	}
	return nil
}
