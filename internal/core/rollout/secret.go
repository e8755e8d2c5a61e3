package rollout

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// The tunnel's secret is replaced in three steps, each of which is a barrier over the fleet: hosts accept the new secret,
// then send under it, and then stop accepting the old one. Hosts with a lease are never more than a step apart, so no packet is lost.

type rotationStep uint8

const (
	settled rotationStep = iota
	accepting
	sending
)

// secretName is what a secret is derived from, with the ledger's own.
type secretName struct {
	_     struct{} `cbor:",toarray"`
	Epoch id.Epoch
	Drawn id.Version
}

type rotation struct {
	Newest secretName   `cbor:"1,keyasint,omitzero"`
	Older  secretName   `cbor:"2,keyasint,omitzero"`
	Step   rotationStep `cbor:"3,keyasint,omitempty"`
	// At is the version that began the step.
	At id.Version `cbor:"4,keyasint,omitempty"`
	// Inherited says that each host's own secrets stand in for Older. A backup cannot know those that were drawn after it.
	Inherited bool `cbor:"5,keyasint,omitempty"`
	// Again says that a host which knows Newest has been shut out, so another rotation must follow.
	Again bool `cbor:"6,keyasint,omitempty"`
}

// ReplaceSecret has the fleet move to a secret that no host which is shut out by now will learn.
func (l Writer) ReplaceSecret() {
	if l.rotation.Step != settled {
		l.rotation.Again = true
	} else {
		l.rotation = rotation{Newest: secretName{Epoch: l.epoch, Drawn: l.version}, Older: l.rotation.Newest}
		l.takeStep(accepting)
	}
}

func (l *Ledger) replaceSecretAfterRestore() {
	l.rotation = rotation{Newest: secretName{Epoch: l.epoch, Drawn: l.version}, Inherited: true}
	l.takeStep(accepting)
}

// ReplacingSecret reports whether some host may still accept a secret that a former host knows.
func (l *Ledger) ReplacingSecret() bool {
	return l.rotation.Step != settled || !l.Enforced(id.Fleet, l.rotation.At)
}

// InheritsSecrets reports whether hosts are to keep the secrets that they had before a restore, beside the network's.
func (l *Ledger) InheritsSecrets() bool { return l.rotation.Inherited }

// SecretToRetire is zero unless no host sends under the older secret any more. It is then the value for Command.RetireSecret.
func (l *Ledger) SecretToRetire() id.Version {
	if l.rotation.Step != sending || !l.Enforced(id.Fleet, l.rotation.At) {
		return 0
	}
	return l.rotation.At
}

func (l *Ledger) continueRotation(retire id.Version) {
	switch r := l.rotation; {
	case l.held:
	// A restore's hold ends once every host has joined, and so accepts the new secret. Those that have
	// no older one start to serve just then, so their peers must send under the new one from the same version.
	case r.Step == accepting && (r.Inherited || l.Enforced(id.Fleet, r.At)):
		l.takeStep(sending)
	case retire != 0 && retire == l.SecretToRetire():
		l.rotation = rotation{Newest: r.Newest}
		l.takeStep(settled)
		if r.Again {
			Writer{l}.ReplaceSecret()
		}
	}
}

func (l *Ledger) takeStep(step rotationStep) {
	l.rotation.Step, l.rotation.At = step, l.version
	l.deriveSecrets()
	l.changeNetwork()
}

// deriveSecrets puts them into the network that hosts are told of. They are never stored.
func (l *Ledger) deriveSecrets() {
	derive := func(n secretName) policy.Secret { return wire.TunnelSecret(l.secret, n.Epoch, n.Drawn) }
	r, older := l.rotation, policy.Secret(0)
	if r.Step != settled && !r.Inherited {
		older = derive(r.Older)
	}
	if r.Step == accepting {
		l.network.Secrets = policy.Secrets{Send: older, Others: [3]policy.Secret{derive(r.Newest)}}
	} else {
		l.network.Secrets = policy.Secrets{Send: derive(r.Newest), Others: [3]policy.Secret{older}}
	}
}
