package controller_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestAnAddressThatAControllerGainsIsRecorded(t *testing.T) {
	t.Parallel()
	founders, operator := found(t, 1)
	const failover = policy.Addr(192<<24 | 2<<8 | 100)
	var gained atomic.Bool
	start(t, founders[0], func(cfg *controller.Config) {
		cfg.Record = func() (model.Controller, error) {
			record, err := cfg.Node.Record()
			if gained.Swap(true) {
				record.Bound = []policy.Addr{failover}
			}
			return record, err
		}
	})
	c := apitest.Must(operator.Client()).WithRetryFor(time.Minute)
	eventually(t, "the address is recorded", func() bool {
		for _, entry := range apitest.Must(client.All(c.Audit(t.Context(), client.AuditQuery{}))) {
			for _, d := range entry.Details {
				if slices.Contains(d.Values, client.AuditValue{Name: "bound", To: failover.String()}) {
					return true
				}
			}
		}
		return false
	})
}

func TestAnAddressThatAControllerLosesInARestartLingers(t *testing.T) {
	t.Parallel()
	founders, operator := found(t, 1)
	const lost, gained = policy.Addr(192<<24 | 2<<8 | 100), policy.Addr(192<<24 | 2<<8 | 101)
	c := apitest.Must(operator.Client()).WithRetryFor(time.Minute)
	for _, a := range []policy.Addr{lost, gained} {
		stop := start(t, founders[0], func(cfg *controller.Config) {
			cfg.Record = func() (model.Controller, error) {
				record, err := cfg.Node.Record()
				record.Bound = []policy.Addr{a}
				return record, err
			}
		})
		hasBoth := func(v client.AuditValue) bool {
			return v.Name == "bound" && strings.Contains(v.To, lost.String()) && strings.Contains(v.To, a.String())
		}
		eventually(t, "the first address is recorded together with "+a.String(), func() bool {
			for _, entry := range apitest.Must(client.All(c.Audit(t.Context(), client.AuditQuery{}))) {
				for _, d := range entry.Details {
					if slices.ContainsFunc(d.Values, hasBoth) {
						return true
					}
				}
			}
			return false
		})
		stop()
	}
}
