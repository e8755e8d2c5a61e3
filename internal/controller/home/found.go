package home

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/backup"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// A Founder is a controller that a cluster starts with, and its folder.
type Founder struct {
	Dir string
	ControllerSpec
}

// Found writes the folders of a new cluster, which may then be moved to other machines. They hold only
// the hash of the first operator's token, so keep is given the token first, and may call it all off.
func Found(keep func(operator access.Access) error, founders ...Founder) error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	return found(authority, founders, keep, func(s *controllerSettings, token [32]byte) error {
		s.FirstToken = hex.EncodeToString(token[:])
		return nil
	})
}

// Trust says what a restore makes of the access that its backup allows, any of which may have been revoked since.
type Trust bool

// The operator reviews it all, or has accepted the backup as it stands.
const (
	SuspendAll Trust = false
	ResumeAll  Trust = true
)

// Restore is Found for a cluster that starts from a backup, in a new epoch, with one controller. The backup comes from UpgradeBackup.
func Restore(keep func(operator access.Access) error, founder Founder, b *backup.Backup, trust Trust) error {
	restored, err := state.Load(bytes.NewReader(b.State))
	if err != nil {
		return fmt.Errorf("reading the backup's state: %w", err)
	}
	if err := checkOutsidePools(founder.ControllerSpec, restored.View); err != nil {
		return err
	}
	begin := func(operator access.Access) error {
		if err := beginRestore(founder.Dir); err != nil {
			return err
		}
		return keep(operator)
	}
	err = found(b.Authority, []Founder{founder}, begin, func(s *controllerSettings, token [32]byte) error {
		// The epoch is what makes a restore safe. Versions jump too, for the sake of people and programs
		// that compare them alone: no cluster issues one a microsecond, so the lost history is below this.
		now := time.Now()
		successor, err := (&Controller{controllerSettings: *s}).Record()
		if err != nil {
			return err
		}
		restore := &apply.Restore{Epoch: id.Epoch(random()), AtLeast: id.Version(now.UnixMicro()), OperatorToken: token, Revision: revision.Current, Successor: &successor}
		version := restored.Ledger().Version()
		if !b.Unvouched && b.DoubtedFrom == 0 {
			restore.Resumes = &model.BackupPoint{Version: version, Taken: restored.Calendar().When(model.DateOf(b.Taken))}
		}
		// This machine's clock is only a guess, until a second one or the operator bears it out.
		at, offline := restored.Calendar().End(model.DateOf(now)), model.SteadyReading{Clock: model.Offline}
		result := restored.Apply(&apply.Command{At: at, Steady: offline, Restore: restore})
		if result.Err != nil {
			return result.Err
		}
		if b.DoubtedFrom != 0 {
			restored.Doubt(b.DoubtedFrom)
		}
		results := []model.Result{result}
		if trust == SuspendAll {
			results = append(results, restored.Apply(&apply.Command{At: at, Steady: offline, Suspend: &apply.Suspend{Spared: token}}))
		}
		if err := restoreHistory(founder.Dir, b, version, results); err != nil {
			return err
		}
		if err := restoreUsage(founder.Dir, b); err != nil {
			return err
		}
		return consensus.Seed(node.DataDir(founder.Dir), s.Cluster.String(), restored.Snapshot())
	})
	if err != nil {
		return err
	}
	return endRestore(founder.Dir)
}

// found claims the folders, lets begin say how the state starts, and only then makes them controllers'.
func found(authority *pki.Authority, founders []Founder, keep func(access.Access) error, begin func(s *controllerSettings, token [32]byte) error) (err error) {
	operator := access.Access{CA: string(authority.CertificatePEM()), Token: client.NewSecret()}
	s := controllerSettings{Cluster: pki.Cluster(random())}
	folders := make([]node.Folder, len(founders))
	for i, f := range founders {
		if folders[i], err = createController(f.Dir, f.ControllerSpec); err != nil {
			return err
		}
		defer folders[i].Close()
		s.FirstMembers = append(s.FirstMembers, consensus.Member{ID: consensus.NodeID(random()), Addr: f.Advertise.Peers, Voter: f.Voter})
		operator.Endpoints = append(operator.Endpoints, f.Advertise.API)
	}
	if err := keep(operator); err != nil {
		return err
	}
	if err := begin(&s, model.HashToken(operator.Token)); err != nil {
		return err
	}
	for i, f := range founders {
		s.ID, s.ControllerSpec = s.FirstMembers[i].ID, f.ControllerSpec
		if err := writeController(folders[i], authority, s); err != nil {
			return err
		}
	}
	return nil
}

func createController(dir string, spec ControllerSpec) (node.Folder, error) {
	if err := model.CheckControllerName(spec.Name); err != nil {
		return node.Folder{}, err
	}
	if err := spec.Advertise.CheckReachable(); err != nil {
		return node.Folder{}, err
	}
	f, err := node.CreateFolder(dir, controllerFile)
	if err != nil {
		return f, err
	}
	if err = undoRestore(dir); err == nil {
		err = checkUnused(dir)
	}
	if err != nil {
		return node.Folder{}, errors.Join(err, f.Close())
	}
	return f, nil
}

// joinPatience outlasts the longest wait for a dead host.
const joinPatience = time.Minute

// JoinController adds a controller to a running cluster and writes its folder. It counts for no quorum
// until it has started and caught up, so a join that goes wrong costs the cluster nothing.
func JoinController(ctx context.Context, dir string, invitation access.Access, spec ControllerSpec) (client.ControllerID, error) {
	f, err := createController(dir, spec)
	if err != nil {
		return "", err
	}
	defer f.Close()
	c, err := invitation.Client()
	if err != nil {
		return "", err
	}
	defer c.Close()
	s := controllerSettings{ID: consensus.NodeID(random()), ControllerSpec: spec}
	record, err := (&Controller{controllerSettings: s}).Record()
	if err != nil {
		return "", err
	}
	request := client.EnrolControllerRequest{ID: FormatID(s.ID), Name: spec.Name, Zone: spec.Zone, Addresses: client.Addresses(spec.Advertise)}
	for _, a := range record.Bound {
		request.Bound = append(request.Bound, a.String())
	}
	answer, err := c.WithRetryFor(joinPatience).EnrolController(ctx, request)
	if err != nil {
		return "", err
	}
	authority, err := pki.LoadAuthority([]byte(invitation.CA), []byte(answer.CAKey))
	if err != nil {
		return "", err
	}
	s.Cluster = pki.Cluster(answer.Cluster)
	for _, member := range answer.Controllers {
		peer, ok := ParseID(member.ID)
		if !ok {
			return "", fmt.Errorf("the cluster names a controller %q, which is not an id", member.ID)
		}
		s.FirstMembers = append(s.FirstMembers, consensus.Member{ID: peer, Addr: member.Addresses.Peers, Voter: member.Voter})
	}
	return FormatID(s.ID), writeController(f, authority, s)
}
