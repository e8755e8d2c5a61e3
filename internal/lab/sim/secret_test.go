package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// watchSecrets fails the run if, at any time from now on, a host with a lease and a tenant would refuse another's packets.
func (w *world) watchSecrets() {
	w.every(func() time.Duration { return 2 * time.Millisecond }, func() bool {
		serving := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool {
			return !slices.ContainsFunc(w.tenants, h.serves)
		})
		for _, from := range serving {
			for _, to := range serving {
				if !to.secrets.Accepts(from.secrets.Send) {
					w.fail(Progress, "%s refuses the secret of %s", to.name, from.name)
				}
			}
		}
		return !w.halted
	})
}

// awaitNewSecret waits until no host with a lease accepts a secret.
func (w *world) awaitNewSecret(old policy.Secret) {
	w.await(timing.PacketLife+4*timing.Lease, "the secret to be replaced", func() bool { return !w.truth.Ledger().ReplacingSecret() })
	for _, h := range w.hosts {
		if h.leased() && h.secrets.Accepts(old) {
			w.fail(Progress, "%s still accepts the old secret", h.name)
		}
	}
}

func TestARevokedHostNeverLearnsTheNextSecret(t *testing.T) {
	script(t, func(w *world) {
		h := w.ordinary()
		w.watchSecrets()
		w.busy(timing.PacketLife + 2*timing.Lease)
		old := h.secrets
		w.shutOutFor(h, timing.PacketLife+5*timing.Lease)
		w.pass(time.Second)
		w.awaitNewSecret(old.Send)
		if h.secrets != old {
			w.fail(Progress, "%s was told of another secret", h.name)
		}
	})
}

func TestNoHostSendsUnderASecretThatALateOneLacks(t *testing.T) {
	script(t, func(w *world) {
		late := w.ordinary()
		w.watchSecrets()
		end, restart := w.begin("kill", true, late), late.stopAgent()
		visitor := w.administer(apply.Command{EnrolHost: &apply.EnrolHost{Name: "visitor", Capacity: model.Size{CPUs: 1, MemoryMiB: 1024}}}).Host
		w.administer(apply.Command{RevokeHost: &apply.HostCommand{Host: visitor}})
		w.administer(apply.Command{Rollout: new(rollout.Command)}) // Any round of the leader's could take the next step.
		w.busy(time.Second)
		w.pass(time.Second)
		restart()
		end()
		w.pass(time.Second)
	})
}

// The backup knows nothing of the secret that the hosts use at the restore.
func TestARestoreReplacesASecretThatItsBackupLacks(t *testing.T) {
	var played *world
	var old policy.Secret
	restoreStory(t, func(w *world, first, _ *host) {
		atBackup := first.secrets.Send
		visitor := w.administer(apply.Command{EnrolHost: &apply.EnrolHost{Name: "visitor", Capacity: model.Size{CPUs: 1, MemoryMiB: 1024}}}).Host
		w.administer(apply.Command{RevokeHost: &apply.HostCommand{Host: visitor}})
		w.awaitNewSecret(atBackup)
		played, old = w, first.secrets.Send
		w.watchSecrets()
	}, func(w *world, first, _ *host) {
		w.expectServing(first, w.tenants[0], true)
		restart := first.stopAgent()
		restart()
		w.pass(time.Second)
	})
	w := played
	w.act(func() { w.awaitNewSecret(old) })
	for _, v := range w.outcome.Violations {
		t.Error(v)
	}
}
