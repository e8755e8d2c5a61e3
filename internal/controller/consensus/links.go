package consensus

import (
	"context"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// Links is what a member found in a roll call of its own.
type Links struct {
	Of        NodeID
	Unreached []NodeID
	// Unknown is set if it did not say.
	Unknown bool
}

// OthersLinks has every other member make a roll call, which takes as long as two, unless ctx ends first.
func (n *Node) OthersLinks(ctx context.Context) []Links {
	members := n.Status().Members
	links := make([]Links, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		links[i].Of = member.ID
		if member.ID != n.cfg.ID {
			asking.Go(func() { links[i] = n.transport.askLinks(ctx, member.ID) })
		}
	}
	asking.Wait()
	return links
}

func (t *transport) askLinks(ctx context.Context, id NodeID) Links {
	c := t.dialWithin(ctx, id, linksLane)
	if c == nil {
		return Links{Of: id, Unknown: true}
	}
	defer c.close()
	links := Links{Of: id}
	frame, err := c.read(nil)
	links.Unknown = err != nil || cbor.Unmarshal(frame, &links.Unreached) != nil
	return links
}

func (t *transport) tellUnreached(c *conn) error {
	ctx, cancel := context.WithTimeout(c.ctx, LagAllowed)
	defer cancel()
	var unreached []NodeID
	for _, p := range t.RollCall(ctx) {
		if !p.Reachable {
			unreached = append(unreached, p.ID)
		}
	}
	frame, err := cbor.Marshal(unreached)
	if err != nil {
		return err
	}
	c.write(frame)
	return c.w.Flush()
}
