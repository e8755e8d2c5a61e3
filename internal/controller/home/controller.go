// Package home keeps a controller's folder: it founds a cluster or joins one, opens the folder, and rescues what it holds.
package home

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/pki"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

const (
	authorityKeyFile = "ca.key"
	controllerFile   = "controller.json"
	membersFile      = "members.json"
	appliedFile      = "applied"
)

// ControllerSpec describes a controller.
type ControllerSpec struct {
	Name string `json:"name"`
	// Zone is the one that it begins with. From then on the cluster's record counts.
	Zone string `json:"zone,omitempty"`
	// Voter says whether it is meant to vote. One that joins a running cluster does so once it has caught up.
	Voter bool `json:"voter"`
	// Listen is where it binds, and Advertise where others connect.
	Listen    node.Addresses `json:"listen"`
	Advertise node.Addresses `json:"advertise"`
	// APINames are further DNS names or addresses by which clients know it, such as a load balancer's.
	APINames []string `json:"api_names,omitempty"`
}

type controllerSettings struct {
	Format  int              `json:"format"`
	Cluster pki.Cluster      `json:"cluster"`
	ID      consensus.NodeID `json:"id"`
	ControllerSpec
	// FirstMembers are the members when the folder was made. From the first start on, the members file counts.
	FirstMembers []consensus.Member `json:"first_members"`
	// FirstToken is the hash, in hexadecimal, of the first operator token. Only founders have it.
	FirstToken string `json:"first_token_sha256,omitempty"`
	// Gone are the voters that the operator has declared lost for good.
	Gone []consensus.NodeID `json:"gone,omitempty"`
	// LogFormat is that of the last release to have made or upgraded the folder, and zero before 0.6. Imported is the digest of what an upgrade imported, if anything.
	LogFormat int    `json:"log_format"`
	Imported  string `json:"imported,omitempty"`
}

// A Controller is an open controller's folder.
type Controller struct {
	node.Folder
	controllerSettings
	CA *pki.Authority
	*pki.ControllerCredentials
}

// OpenController claims a controller's folder until Close.
func OpenController(dir string) (*Controller, error) {
	c := &Controller{}
	var err error
	if c.Folder, err = node.OpenFolder(dir, controllerFile, "`palisade init` or `palisade controller join`", &c.controllerSettings); err != nil {
		return nil, err
	}
	if c.LogFormat > logFormat {
		c.Close()
		return nil, fmt.Errorf("%s is the folder of a later release; the only way back is to restore a backup of this one", dir)
	}
	// A restore that was cut off after it wrote the settings is whole, and its mark must not cover what is written from now on.
	if err := errors.Join(endRestore(dir), c.loadCredentials()); err != nil {
		c.Close()
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return c, nil
}

// AccessTo returns the way to a folder's controller, with no token. The controller may be running.
func AccessTo(dir string) (access.Access, error) {
	var s controllerSettings
	if err := settings.Read(filepath.Join(dir, controllerFile), node.Format, &s); err != nil {
		return access.Access{}, err
	}
	authority, err := os.ReadFile(filepath.Join(dir, node.AuthorityFile))
	return access.Access{Endpoints: []string{s.Advertise.API}, CA: string(authority)}, err
}

func (c *Controller) loadCredentials() error {
	files, err := c.ReadFiles(node.AuthorityFile, authorityKeyFile)
	if err != nil {
		return err
	}
	if c.CA, err = pki.LoadAuthority(files[0], files[1]); err != nil {
		return err
	}
	if err := c.Advertise.CheckReachable(); err != nil {
		return err
	}
	advertised, _, _ := net.SplitHostPort(c.Advertise.API) // checked above
	names := append([]string{advertised}, c.APINames...)
	if bound, _, err := net.SplitHostPort(c.Listen.API); err == nil && bound != "" && bound != advertised {
		names = append(names, bound)
	}
	c.ControllerCredentials, err = c.CA.Credentials(pki.Controller{Cluster: c.Cluster, ID: uint64(c.ID)}, names)
	return err
}

// writeController completes a folder that node.CreateFolder has claimed.
func writeController(f node.Folder, authority *pki.Authority, s controllerSettings) error {
	if err := errors.Join(f.WriteFile(node.AuthorityFile, authority.CertificatePEM()), f.WriteFile(authorityKeyFile, authority.KeyPEM())); err != nil {
		return err
	}
	s.Format, s.LogFormat = node.Format, logFormat
	return settings.Write(f.Path(controllerFile), s)
}

// Consensus is the folder's part of the replica's configuration. peers is a plain TCP listener on Listen.Peers.
func (c *Controller) Consensus(peers net.Listener) consensus.Config {
	return consensus.Config{
		ID: c.ID, Cluster: c.Cluster.String(), Dir: c.DataDir(), Imported: c.Imported,
		MembersFile: c.Path(membersFile), AppliedFile: c.Path(appliedFile), Members: c.FirstMembers, Gone: c.Gone, Returned: c.returned,
		Listener: peers, ServerTLS: c.PeerTLS(), ClientTLS: c.PeerTLS(), Identify: identify,
	}
}

func identify(conn tls.ConnectionState) (consensus.NodeID, error) {
	peer, err := pki.PeerController(conn)
	return consensus.NodeID(peer.ID), err
}

// Genesis is the command to propose while the state has no epoch, or nil on a controller that joined
// later. The epoch is drawn afresh and never stored, so a cluster that has lost every disk cannot give
// the old epoch's versions a second meaning.
func (c *Controller) Genesis() *apply.Command {
	g := &apply.Genesis{Epoch: id.Epoch(random()), Revision: revision.Current}
	hash, err := hex.DecodeString(c.FirstToken)
	if err != nil || copy(g.OperatorToken[:], hash) != len(g.OperatorToken) {
		return nil
	}
	_, _ = rand.Read(g.Secret[:]) // never fails
	return &apply.Command{Genesis: g}
}

// Record is the controller as the replicated state should describe it.
func (c *Controller) Record() (model.Controller, error) {
	record := model.Controller{Node: uint64(c.ID), Name: c.Name, Zone: c.Zone, APIAddr: c.Advertise.API, HostsAddr: c.Advertise.Hosts, PeerAddr: c.Advertise.Peers}
	if c.Listen == c.Advertise {
		return record, nil
	}
	bound, err := c.Listen.Bound()
	for _, a := range bound {
		record.Bound = append(record.Bound, policy.AddrFrom(a))
	}
	return record, err
}

// random returns a number of 63 bits that is not zero. Raft reserves the highest ids.
func random() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // never fails
	return max(binary.BigEndian.Uint64(b[:])>>1, 1)
}

// FormatID writes a controller's id as the API shows it.
func FormatID(n consensus.NodeID) client.ControllerID {
	return client.ControllerID(fmt.Sprintf("c-%016x", uint64(n)))
}

// ParseID reads what FormatID writes, in any letter case.
func ParseID(s client.ControllerID) (consensus.NodeID, bool) {
	digits, ok := strings.CutPrefix(fold.Text(s), "c-")
	n, err := strconv.ParseUint(digits, 16, 63)
	return consensus.NodeID(n), ok && len(digits) == 16 && err == nil && n != 0
}
