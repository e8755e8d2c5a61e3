package client

import (
	"context"
	"iter"
	"net/http"
	"time"
)

// EnrolHostRequest asks for a host's identity. The caller's token is a host-join token.
type EnrolHostRequest struct {
	Name      string `json:"name"`
	Rack      string `json:"rack,omitempty"`
	Zone      string `json:"zone,omitempty" doc:"A host that is enrolled again without one keeps the one that it had."`
	CPUs      int    `json:"cpus"`
	MemoryMiB int    `json:"memory_mib"`
	Store     string `json:"store,omitempty" doc:"The id of the store that was made for its disks."`
	CSR       string `json:"csr" doc:"PEM, for an ECDSA P-256 key. Only the key is used."`
	Address   string `json:"address,omitempty" doc:"The IPv4 address of its tunnel. One that lies in a pool is refused. If VMs could reach it, the answer waits until none can."`
}

// HostEnrolment is all that an agent needs to connect.
type HostEnrolment struct {
	Host        HostID   `json:"host"`
	Certificate string   `json:"certificate" doc:"PEM."`
	Controllers []string `json:"controllers" doc:"The addresses on which the controllers serve hosts."`
	Witnesses   []string `json:"witnesses,omitempty" doc:"The addresses of hosts that can name the controllers, should all of these be replaced."`
}

// EnrolHost registers a host and signs its certificate. The same name and key again give the same host.
func (c *Client) EnrolHost(ctx context.Context, r EnrolHostRequest) (*HostEnrolment, error) {
	call := call{method: http.MethodPost, path: "/v1/enrol/host", in: r}
	if r.Address != "" {
		call.slow = membershipTime
	}
	return fetch[HostEnrolment](ctx, c, call)
}

// Addresses are where a controller listens, each as host:port.
type Addresses struct {
	API   string `json:"api"`
	Hosts string `json:"hosts"`
	Peers string `json:"peers"`
}

// Controller is one replica of the control plane.
type Controller struct {
	ID          ControllerID `json:"id"`
	Name        string       `json:"name"`
	Zone        string       `json:"zone,omitempty"`
	Addresses   Addresses    `json:"addresses"`
	Voter       bool         `json:"voter"`
	Leader      bool         `json:"leader,omitempty"`
	Unreachable bool         `json:"unreachable,omitempty" doc:"Only in the status: it did not answer the controller that was asked."`
	Release     string       `json:"release,omitempty" doc:"Only in the status, and absent if unknown."`
}

// EnrolControllerRequest adds a controller, which does not vote until it has caught up and asks to.
// The caller's token is a controller-join token.
type EnrolControllerRequest struct {
	ID        ControllerID `json:"id" doc:"Drawn at random by the caller, so that a repeated request adds one controller." example:"c-5f0c1d2e3a4b6978"`
	Name      string       `json:"name"`
	Zone      string       `json:"zone,omitempty"`
	Addresses Addresses    `json:"addresses"`
	Bound     []string     `json:"bound,omitempty" doc:"Further IPv4 addresses at which it will listen, as behind NAT."`
}

// ControllerEnrolment is all that a new controller needs to join.
type ControllerEnrolment struct {
	Cluster     uint64       `json:"cluster,string"`
	CAKey       string       `json:"ca_key" doc:"PEM. Every controller signs certificates."`
	Controllers []Controller `json:"controllers" doc:"The new one included."`
}

// membershipTime is how long a controller waits for a change of members, or for hosts to hear of a new machine.
const membershipTime = 30 * time.Second

// EnrolController registers a controller and, once no VM can reach its addresses, hands it the cluster's authority.
func (c *Client) EnrolController(ctx context.Context, r EnrolControllerRequest) (*ControllerEnrolment, error) {
	return fetch[ControllerEnrolment](ctx, c, call{method: http.MethodPost, path: "/v1/enrol/controller", in: r, slow: membershipTime})
}

// Controllers lists the controllers.
func (c *Client) Controllers(ctx context.Context) iter.Seq2[Controller, error] {
	return list[Controller](ctx, c, "/v1/controllers", nil)
}

// RemoveController takes a controller out of the cluster.
func (c *Client) RemoveController(ctx context.Context, controller ControllerID) error {
	return c.do(ctx, call{method: http.MethodDelete, path: "/v1/controllers" + segment(controller), slow: membershipTime})
}
