package consensus

import (
	"net"
	"slices"
	"testing"
	"time"
)

func TestACheckupFindsTheOneMemberThatIsStuckInAnIdleCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	leader := c.settle(1, 2, 3)
	stuck, sound := others(leader)
	finds := func(via NodeID, want ...NodeID) func() bool {
		return func() bool {
			commits, peers := c.replicas[via].Checkup(c.ctx())
			var behind []NodeID
			for _, p := range peers {
				if !p.Reachable || p.Behind > 0 {
					behind = append(behind, p.ID)
				}
			}
			return commits && slices.Equal(behind, want)
		}
	}
	c.await("nobody is behind", finds(sound))
	func() {
		gate := &c.replicas[stuck].list.gate
		gate.Lock()
		defer gate.Unlock()
		c.write(sound, 1)
		for _, via := range []NodeID{leader, sound} {
			c.await("the stuck one alone is behind", finds(via, stuck))
		}
	}()
	c.await("it has caught up", finds(leader))
}

// farConn takes as long over its first answer as the three round trips of a greeting do at 200 ms.
type farConn struct {
	net.Conn
	reached time.Time
}

func (c farConn) Write(b []byte) (int, error) {
	time.Sleep(time.Until(c.reached))
	return c.Conn.Write(b)
}

func TestACheckupReachesAMemberThatIsFarAway(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.replicas[3].wrap = func(conn net.Conn) net.Conn { return farConn{conn, time.Now().Add(600 * time.Millisecond)} }
	c.start(1, 2, 3).settle(1, 2, 3)
	c.await("all are reached", func() bool {
		_, peers := c.replicas[1].Checkup(c.ctx())
		return !slices.ContainsFunc(peers, func(p Peer) bool { return !p.Reachable })
	})
}
