package local

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/announce"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// learntMetric puts these routes behind any that a user adds to the hub.
const learntMetric = 1000

// RouteFloating does the work of an operator's routers until ctx ends: the hub sends each floating address to the host that last announced it.
// No route is withdrawn, since a host drops the packets for an address that it has lost.
func (c *Cluster) RouteFloating(ctx context.Context) error {
	for _, h := range c.Hosts {
		announced := make(chan netlink.RouteUpdate)
		if err := h.Net.Do(func() error {
			return netlink.RouteSubscribeWithOptions(announced, ctx.Done(), netlink.RouteSubscribeOptions{ListExisting: true})
		}); err != nil {
			return fmt.Errorf("following the routes of %s: %w", h.Name, err)
		}
		port, err := netlink.LinkByName(namespace.PortOf(h.Address))
		if err != nil {
			return err
		}
		go func() {
			for r := range announced {
				if r.Type != unix.RTM_NEWROUTE || r.Table != announce.Table {
					continue
				}
				if err := netlink.RouteReplace(&netlink.Route{Dst: r.Dst, LinkIndex: port.Attrs().Index, Gw: h.Address.AsSlice(), Priority: learntMetric}); err != nil {
					slog.Warn("cannot route a floating address", "address", r.Dst.IP, "host", h.Name, "err", err)
				}
			}
		}()
	}
	return nil
}
