package controller_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// alterable is a running controller whose memory a test can reach, and a client of it alone.
type alterable struct {
	*client.Client
	founder home.Founder
	replica *replica.Replica
	stop    func()
}

func startAlterable(t *testing.T, voters int) (all []*alterable) {
	founders, operator := found(t, voters)
	for i, f := range founders {
		folder := apitest.Must(home.OpenController(f.Dir))
		run, r, err := controller.Prepare(controller.Config{Node: folder, Log: slog.New(slog.DiscardHandler)})
		apitest.Must(0, err)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			defer folder.Close()
			if err := run(ctx); err != nil {
				t.Error(err)
			}
		})
		alone := access.Access{Endpoints: operator.Endpoints[i : i+1], CA: operator.CA, Token: operator.Token}
		all = append(all, &alterable{apitest.Must(alone.Client()).WithRetryFor(time.Minute), f, r, func() { cancel(); running.Wait() }})
		t.Cleanup(all[i].stop)
	}
	return all
}

func hasProblem(t *testing.T, c *client.Client, text string) bool {
	status, err := c.Status(t.Context())
	return err == nil && slices.ContainsFunc(status.Problems, func(p string) bool { return strings.Contains(p, text) })
}

// In one controller's memory, a token that may only read becomes one that may write.
func TestAControllerWhoseResultsDifferTellsNobodyAndStopsNoOther(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		voters int
		leads  bool
	}{{3, true}, {3, false}, {2, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			all, ctx := startAlterable(t, test.voters), t.Context()
			reader := apitest.Must(all[0].CreateToken(ctx, client.TokenSpec{Role: client.RoleOperator, ReadOnly: true}))
			var astray *alterable
			eventually(t, "every controller has caught up", func() bool {
				status := apitest.Must(all[0].Status(ctx))
				if i := slices.IndexFunc(status.Controllers, func(c client.Controller) bool { return c.Leader == test.leads }); i >= 0 {
					astray = all[i]
				}
				return astray != nil && works(t, astray.Client, reader) && !hasProblem(t, all[0].Client, "controller c")
			})
			sound := all[slices.IndexFunc(all, func(c *alterable) bool { return c != astray })]
			astray.replica.View(func(s *state.Live) { flip(&s.TokenWithHash(model.HashToken(reader.Secret)).ReadOnly) })

			if _, err := astray.WithToken(reader.Secret).WithRetryFor(0).CreateTenant(ctx, client.TenantSpec{Name: "wrong"}); client.CodeOf(err) != client.CodeUnavailable {
				t.Errorf("the write gives %v", err)
			}
			if _, shown := astray.replica.State().TenantNamed("wrong"); shown {
				t.Error("it serves from a state that has the tenant")
			}
			if test.voters == 2 {
				eventually(t, "status names the two", func() bool { return hasProblem(t, sound.Client, "Two controllers differ") })
			} else {
				eventually(t, "status names it", func() bool { return hasProblem(t, sound.Client, astray.founder.Name+" has halted") })
				apitest.Must(sound.CreateTenant(ctx, client.TenantSpec{Name: "meanwhile"}))
			}

			astray.stop()
			start(t, astray.founder)
			apitest.Must(astray.CreateTenant(ctx, client.TenantSpec{Name: "right"}))
			trail := fmt.Sprintf("%+v", apitest.Must(client.All(astray.Audit(ctx, client.AuditQuery{}))))
			if strings.Contains(trail, "wrong") || !strings.Contains(trail, "right") {
				t.Errorf("its trail is %s", trail)
			}
		})
	}
}

// flip is a fault of memory, which no lock orders against its readers.
//
//go:norace
//go:noinline
func flip(bit *bool) { *bit = !*bit }
