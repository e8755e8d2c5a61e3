package local

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"

	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

const format = 1

// layout is what a cluster's folder remembers of its Config.
type layout struct {
	Format      int                   `json:"format"`
	Block       netip.Addr            `json:"block"`
	Controllers []home.ControllerSpec `json:"controllers"`
	Hosts       int                   `json:"hosts"`
	Zones       int                   `json:"zones,omitempty"`
	Kernel      bool                  `json:"kernel,omitempty"`
}

func (l layout) address(n int) netip.Addr {
	b := l.Block.As4()
	b[3] = byte(n)
	return netip.AddrFrom4(b)
}

// zone is that of the host, or the controller, with an index.
func (l layout) zone(i int) string {
	if l.Zones == 0 {
		return ""
	}
	return fmt.Sprint("zone-", i%l.Zones+1)
}

// loadOrFound sets c.Access, and makes the controllers' folders if the cluster is new.
func (c *Cluster) loadOrFound() (layout, error) {
	var l layout
	path := c.dir("cluster.json")
	err := settings.Read(path, format, &l)
	if err == nil {
		c.Access, err = access.Load(AccessPath(c.cfg.Dir))
		return l, err
	} else if !errors.Is(err, fs.ErrNotExist) {
		return l, err
	}

	l = layout{Format: format, Block: LoopbackBlock(), Hosts: c.cfg.Hosts, Zones: c.cfg.Zones, Kernel: c.cfg.Kernel}
	var founders []home.Founder
	for i := range c.cfg.Voters + c.cfg.Replicas {
		listen := node.AddressesAt(netip.AddrPortFrom(l.address(i+1), node.APIPort))
		if l.Kernel {
			listen = reachableFromMachines(listen, i+1)
		}
		spec := home.ControllerSpec{Name: fmt.Sprintf("controller-%d", i+1), Zone: l.zone(i), Voter: i < c.cfg.Voters, Listen: listen, Advertise: listen}
		l.Controllers = append(l.Controllers, spec)
		founders = append(founders, home.Founder{Dir: c.dir(spec.Name), ControllerSpec: spec})
	}
	err = home.Found(func(operator access.Access) error {
		c.Access = operator
		return operator.Save(AccessPath(c.cfg.Dir))
	}, founders...)
	if err != nil {
		return l, err
	}
	return l, settings.Write(path, l)
}
