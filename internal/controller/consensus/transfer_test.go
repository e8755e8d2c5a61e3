package consensus

import (
	"context"
	"fmt"
)

// TransferLeadership waits until the given voter leads. Any replica may be asked.
func (n *Node) TransferLeadership(ctx context.Context, to NodeID) error {
	return n.until(ctx, func() (bool, error) {
		if member, _ := n.core.Members().Find(to); !member.Voter {
			return false, fmt.Errorf("replica %d is not a voter", to)
		}
		n.core.HandTo(to)
		return n.Leader() == to, nil
	})
}
