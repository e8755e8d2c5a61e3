package state

import (
	"github.com/tidwall/btree"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// fleet holds the operator's records: machines, pools, images and tokens.
type fleet struct {
	hosts              map[id.Host]*host
	images             btree.Map[string, *Image] // by fold.Text(Name)
	controllers        []*Controller             // by Node, and replaced whole
	controllersChanged id.Version
	addresses          addresses
	tokens             records[TokenID, Token]
	retired            map[id.Tenant][]secretMark // only appended to

	// The rest is indexes.
	hostNames   btree.Map[string, id.Host]
	openHosts   *btree.BTreeG[slot]
	tokenHashes map[[32]byte]*Token
	tokensOf    map[id.Tenant]*btree.Map[TokenID, *Token]
	expiring    records[TokenID, Token]
}

func newFleet() fleet {
	return fleet{
		hosts:       map[id.Host]*host{},
		retired:     map[id.Tenant][]secretMark{},
		openHosts:   btree.NewBTreeGOptions(slot.before, btree.Options{Degree: 6}), // each placer copies the nodes that it touches
		tokenHashes: map[[32]byte]*Token{},
		tokensOf:    map[id.Tenant]*btree.Map[TokenID, *Token]{},
	}
}
