package filtertest

import (
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (w *world) setSecrets(h *host, send policy.Secret, others ...policy.Secret) {
	w.t.Helper()
	w.setNetwork(func(n *policy.Network) {
		n.Secrets.Send = send
		copy(n.Secrets.Others[:], others)
	}, h)
}

// The first host plays a forger that has a host's address, and knows all but the secret.
func everyBitOfTheTunnelsSecretCounts(w *world) {
	w.allowEverything()
	a, b := w.boot(red, w.h1, spare), w.boot(red, w.h2, spare)
	answered := w.open(b, a, dns)
	guesses := []policy.Secret{0}
	for bit := range 64 {
		guesses = append(guesses, firstSecret^1<<bit)
	}
	for _, guess := range guesses {
		w.setSecrets(w.h1, guess)
		w.refused(a, b, dns)
		answered.back.dropped()
	}
	if got := w.drops(b).To[packet.Spoofed]; got != uint64(2*len(guesses)) {
		w.t.Errorf("%d packets were counted as spoofed, want %d", got, 2*len(guesses))
	}
	w.setSecrets(w.h1, firstSecret)
	answered.passes()
}

func theSecretChangesWithNoLoss(w *world) {
	const next policy.Secret = 0x8123456789abcdef
	w.allowEverything()
	a, b := w.boot(red, w.h1, spare), w.boot(red, w.h2, spare)
	flows := append(w.openAll(a, b), w.openAll(b, a)...)
	for _, step := range [][]policy.Secret{{firstSecret, 0, 0, next}, {next, 0, firstSecret}, {next, firstSecret}, {next}} {
		for _, h := range w.hosts() {
			w.setSecrets(h, step[0], step[1:]...)
			for _, f := range flows {
				f.passes()
			}
			w.flow(a, b, https).out.with(packet.ACK).isReset()
		}
	}
	w.setSecrets(w.h1, firstSecret)
	w.refused(a, b, dns)
}
