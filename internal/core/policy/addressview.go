package policy

import "github.com/palisade-cloud/palisade/internal/core/id"

// An AddressView is what a machine has heard from the cluster about its own addresses.
type AddressView struct {
	// Recorded are, in order, the addresses that the cluster had as this machine's at the version At. It keeps them closed, whatever
	// network is opened, until the machine gives them up. That an address is closed for another reason is no use, since that can end unheard.
	Recorded []Addr
	At       id.Version
	// Enforced is a version up to which all hosts enforce every change of the network.
	Enforced id.Version
	// Own are the addresses that the machine has, or that linger, in order. Joined are those that its session names, and that every host knows.
	Own, Joined []Addr
}
