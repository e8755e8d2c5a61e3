package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// AddMember adds a replica, or changes its address or role, and waits until that is committed. A new voter
// first joins as a non-voter, and is promoted once it runs and has caught up. Any replica may be asked.
func (n *Node) AddMember(ctx context.Context, member Member) error {
	if _, _, err := net.SplitHostPort(member.Addr); err != nil {
		return fmt.Errorf("replica %d needs an address as host:port: %w", member.ID, err)
	}
	return n.changeMembers(ctx, func(now core.Membership) (*core.Membership, error) {
		present, known := now.Find(member.ID)
		if known && present == member {
			return nil, nil
		}
		step := member
		if !present.Voter && present.Addr != member.Addr {
			step.Voter = false
		}
		next, err := now.With(step)
		return &next, err
	})
}

// RemoveMember removes a replica for good, and waits until that is committed. The replica stops with
// ErrRemoved when it hears of it, and one that is no member yet never becomes one. Any replica may be asked.
func (n *Node) RemoveMember(ctx context.Context, id NodeID) error {
	err := n.changeMembers(ctx, func(now core.Membership) (*core.Membership, error) {
		if slices.Contains(now.Removed, id) {
			return nil, nil
		}
		next, err := now.Excluding(id)
		return &next, err
	})
	if id == n.cfg.ID && errors.Is(err, ErrRemoved) {
		return nil
	}
	return err
}

// changeMembers asks for the list that step returns, until it returns none.
func (n *Node) changeMembers(ctx context.Context, step func(core.Membership) (*core.Membership, error)) error {
	if err := n.Read(ctx); err != nil {
		return fmt.Errorf("cannot change the members without a quorum: %w", err)
	}
	err := n.until(ctx, func() (bool, error) {
		next, err := step(n.core.Members())
		if next != nil && err == nil {
			n.core.Change(*next)
		}
		return next == nil, err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("the change needs every new voter, and a majority of the resulting voters, to be running and caught up: %w", err)
	}
	return err
}

// until runs try on the core, once a tick, until it is done or fails.
func (n *Node) until(ctx context.Context, try func() (done bool, err error)) error {
	for {
		var done bool
		var err error
		if stopped := n.do(func(time.Time) { done, err = try() }); stopped != nil {
			return stopped
		}
		if done || err != nil {
			return err
		}
		if err := pause.For(ctx, core.TickInterval); err != nil {
			return err
		}
	}
}

// StoredMembers returns the member list that a stopped replica would start with.
func StoredMembers(cfg Config) ([]Member, error) {
	members, err := membersFile{cfg.MembersFile, cfg.Cluster}.load(cfg.Dir, cfg.Members)
	return members.Members, err
}

const membersFormat = 1

// membersFile keeps the newest committed member list.
type membersFile struct{ path, cluster string }

type storedMembers struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	core.Membership
}

func (f membersFile) load(dataDir string, configured []Member) (core.Membership, error) {
	if inside, err := filepath.Rel(dataDir, f.path); f.path == "" || err == nil && filepath.IsLocal(inside) {
		return core.Membership{}, fmt.Errorf("the member list needs a file outside the data folder %s, so that it does not roll back with it", dataDir)
	}
	content, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return core.NewMembership(configured)
	} else if err != nil {
		return core.Membership{}, err
	}
	var stored storedMembers
	if err = json.Unmarshal(content, &stored); err == nil {
		_, err = core.NewMembership(stored.Members)
	}
	switch {
	case stored.Format > membersFormat:
		err = fmt.Errorf("%s has format %d, and this program reads format %d", f.path, stored.Format, membersFormat)
	case err != nil:
		err = fmt.Errorf("%s is corrupt; copy it from another replica: %w", f.path, err)
	case stored.Cluster != f.cluster:
		err = fmt.Errorf("%s belongs to cluster %q, not %q", f.path, stored.Cluster, f.cluster)
	}
	return stored.Membership, err
}

func (f membersFile) save(m core.Membership) error {
	err := replaceFile(f.path, func(file *os.File) error {
		encoder := json.NewEncoder(file)
		encoder.SetIndent("", "  ")
		return encoder.Encode(storedMembers{membersFormat, f.cluster, m})
	})
	if err != nil {
		return fmt.Errorf("cannot write the member list: %w", err)
	}
	return nil
}
