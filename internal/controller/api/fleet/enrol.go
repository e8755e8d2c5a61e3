package fleet

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"net/netip"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

func (s routes) enrolRoutes() {
	frame.Route(s.Server, frame.Op("enrol-host", "POST /v1/enrol/host", frame.JoiningHosts, "Enrol a host and sign its certificate"), s.enrolHost)
	frame.Route(s.Server, frame.Op("enrol-controller", "POST /v1/enrol/controller", frame.JoiningController, "Add a controller that does not yet vote"), s.enrolController)
}

func (s routes) enrolHost(ctx context.Context, in *struct {
	frame.Keyed
	Body client.EnrolHostRequest
}) (*frame.Reply[client.HostEnrolment], error) {
	key, err := pki.RequestedKey([]byte(in.Body.CSR))
	if err != nil {
		return nil, frame.Fail(client.CodeInvalid, "csr", "%.200s", err)
	}
	enrol := &apply.EnrolHost{Name: fold.Text(in.Body.Name), Zone: in.Body.Zone, Rack: fold.Text(in.Body.Rack), Capacity: model.Size{CPUs: in.Body.CPUs, MemoryMiB: in.Body.MemoryMiB}}
	var named bool
	if enrol.Store, named = id.ParseStore(in.Body.Store); !named && in.Body.Store != "" {
		return nil, frame.Fail(client.CodeInvalid, "store", "%.80q is not a store's id", in.Body.Store)
	}
	if enrol.Key, err = pki.Fingerprint(key); err != nil {
		return nil, err
	}
	addr, err := netip.ParseAddr(cmp.Or(in.Body.Address, "0.0.0.0"))
	if err != nil || !addr.Is4() {
		return nil, frame.Fail(client.CodeInvalid, "address", "%.80q is not an IPv4 address", in.Body.Address)
	}
	if err := s.Read(ctx, func(st *store.View) error { return cmp.Or(announced(st), outsidePools(st, "address", addr)) }); err != nil {
		return nil, err
	}
	if !addr.IsUnspecified() {
		enrol.Tunnel = policy.EndpointFrom(netip.AddrPortFrom(addr, node.TunnelPort))
	}
	result, err := s.Submit(ctx, &apply.Command{EnrolHost: enrol})
	if err != nil {
		return nil, err
	}
	var unbarred error
	if len(result.Affected) > 0 {
		unbarred = s.awaitBarred(ctx, result.Version, "join again")
	}
	// The token or the host may have been revoked during the wait, or since the answer that a retry is given.
	err = s.Read(ctx, func(st *store.View) error {
		if h, ok := st.Host(result.Host); !ok || h.Revoked || h.Key != enrol.Key {
			return frame.Fail(client.CodeConflict, "", "host %s was revoked or removed while it joined", enrol.Name)
		}
		return unbarred
	})
	if err != nil {
		return nil, err
	}
	certificate, err := s.Opts.Authority.IssueHost(result.Host, key, s.Date())
	if err != nil {
		return nil, err
	}
	out := &frame.Reply[client.HostEnrolment]{Body: client.HostEnrolment{Host: client.HostID(result.Host.String()), Certificate: string(certificate)}}
	s.Backend.Peek(func(st *store.View) {
		out.Body.Controllers = st.HostsAddrs(0)
		for _, seat := range st.Ledger().Panel().Seats {
			out.Body.Witnesses = append(out.Body.Witnesses, seat.Addr.String())
		}
	})
	return out, nil
}

func outsidePools(st *store.View, field string, addr netip.Addr) error {
	if pool, ok := st.PoolAt(policy.AddrFrom(addr)); ok {
		return frame.Fail(client.CodeConflict, field, "%s lies in the pool %s, whose addresses are for tenants; give the machine another", addr, pool)
	}
	return nil
}

// maxBound is far more addresses than a controller's machine has. Every host stores them.
const maxBound = 256

func parseBound(texts []string) (bound []policy.Addr, _ error) {
	if len(texts) > maxBound {
		return nil, frame.Fail(client.CodeInvalid, "bound", "a controller can listen at %d addresses at most: bind one, and not 0.0.0.0", maxBound)
	}
	for _, text := range texts {
		addr, err := netip.ParseAddr(text)
		if err != nil || !addr.Is4() || addr.IsUnspecified() {
			return nil, frame.Fail(client.CodeInvalid, "bound", "%.80q is not a machine's IPv4 address", text)
		}
		bound = append(bound, policy.AddrFrom(addr))
	}
	return bound, nil
}

// awaitBarred returns once every host keeps its VMs from a new machine's addresses. The machine gets nothing to listen with until then.
func (s routes) awaitBarred(ctx context.Context, recorded id.Version, remedy string) error {
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	if s.Backend.Await(ctx, id.Fleet, func(st *store.View) bool { return st.EnforcedUpTo(id.Fleet) >= recorded }) != nil {
		return frame.Fail(client.CodeUnavailable, "", "some host may still let its VMs reach this machine, and `palisade status` says which: mend that, then %s", remedy)
	}
	return nil
}

func (s routes) enrolController(ctx context.Context, in *struct {
	frame.Keyed
	Body client.EnrolControllerRequest
}) (*frame.Reply[client.ControllerEnrolment], error) {
	at := in.Body.Addresses
	joiner, ok := home.ParseID(in.Body.ID)
	if !ok {
		return nil, frame.Fail(client.CodeInvalid, "id", "a controller's id is c- and 16 hexadecimal digits, the first below 8")
	}
	for _, addr := range []string{at.API, at.Hosts, at.Peers} {
		if parsed, err := netip.ParseAddrPort(addr); err != nil || !parsed.Addr().Is4() || parsed.Addr().IsUnspecified() {
			return nil, frame.Fail(client.CodeInvalid, "addresses", "%.80q is not an IPv4 address and port that others can reach", addr)
		}
	}
	bound, err := parseBound(in.Body.Bound)
	if err != nil {
		return nil, err
	}
	err = s.Read(ctx, func(st *store.View) error {
		for _, c := range view.Controllers(st, s.Backend.Consensus().Status()) {
			if c.ID != home.FormatID(joiner) && c.Addresses.Peers == at.Peers {
				return frame.Fail(client.CodeConflict, "addresses", "the controller %s (%s) has that address: remove it first", c.Name, c.ID)
			}
		}
		for _, addr := range []string{at.API, at.Hosts, at.Peers} {
			if err := outsidePools(st, "addresses", netip.MustParseAddrPort(addr).Addr()); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	// Repeating a record costs no use of the token, and the answer is the authority's key. So the record
	// holds a hash that only this request's own retries can match.
	record := &model.Controller{
		Node: uint64(joiner), Name: fold.Text(in.Body.Name), APIAddr: at.API, HostsAddr: at.Hosts, PeerAddr: at.Peers, Bound: bound,
		Zone: in.Body.Zone, Key: sha256.Sum256([]byte(cmp.Or(in.IdempotencyKey, rand.Text()))),
	}
	result, err := s.Submit(ctx, &apply.Command{PutController: record})
	if err != nil {
		return nil, err
	}
	// The token may be revoked, or the controller removed, during either wait or since the answer that a retry is given.
	stillWanted := func(st *store.View) error {
		if view.ControllerRecord(st, joiner) == nil {
			return frame.Fail(client.CodeConflict, "", "controller %s was removed while it joined", record.Name)
		}
		return nil
	}
	unbarred := s.awaitBarred(ctx, result.Version, "run `palisade controller remove "+record.Name+"`, and join again with a new token")
	if err := cmp.Or(s.Read(ctx, stillWanted), unbarred); err != nil {
		return nil, err
	}
	err = s.changeMembers(ctx, func(ctx context.Context, n *consensus.Node) error {
		if _, known := n.Status().Find(joiner); known { // a retry must not take its vote away
			return nil
		}
		return n.AddMember(ctx, consensus.Member{ID: joiner, Addr: at.Peers})
	})
	if err != nil {
		return nil, err
	}
	if err := s.Read(ctx, stillWanted); err != nil {
		return nil, err
	}
	out := &frame.Reply[client.ControllerEnrolment]{Body: client.ControllerEnrolment{Cluster: uint64(s.Opts.Cluster), CAKey: string(s.Opts.Authority.KeyPEM())}}
	s.Backend.Peek(func(st *store.View) { out.Body.Controllers = view.Controllers(st, s.Backend.Consensus().Status()) })
	return out, nil
}
