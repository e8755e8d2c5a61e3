package consensus

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const logFiles = "log/*.wal"

// stoppedSingle returns a stopped single voter that has written n commands and taken no snapshot.
func stoppedSingle(t *testing.T, n int) *cluster {
	c := newCluster(t, 1)
	c.replicas[1].cfg.SnapshotEvery = 1 << 30
	c.padding = strings.Repeat(".", 3*sector)
	c.start(1).write(1, n)
	c.crash(1)
	return c
}

func flip(content []byte, at int) []byte {
	content[at] ^= 1
	return content
}

const sector = 512

func nextSector(at int) int { return at + sector - at%sector }

func zeroSector(content []byte, at int) []byte {
	clear(content[nextSector(at):][:sector])
	return content
}

func TestTornTailIsRepaired(t *testing.T) {
	t.Parallel()
	for name, tear := range map[string]func([]byte, int) []byte{
		"cut":    func(content []byte, at int) []byte { return content[:at+3] },
		"zeroed": func(content []byte, at int) []byte { clear(content[nextSector(at):]); return content },
		"holed":  zeroSector,
	} {
		t.Run(name, func(t *testing.T) {
			c := stoppedSingle(t, 10)
			c.damage(1, logFiles, c.written[9], tear)
			c.written = c.written[:9] // a write that tore was never acknowledged
			c.start(1).verify(1)
			c.write(1, 2)
			c.crash(1)
			c.start(1).verify(1)
		})
	}
}

func TestDamageInsideTheLogStopsTheReplica(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func([]byte, int) []byte{"flipped": flip, "holed": zeroSector} {
		t.Run(name, func(t *testing.T) {
			c := stoppedSingle(t, 10)
			c.damage(1, logFiles, c.written[8], damage)
			wantError(t, c.open(1), "is corrupt")
			wantError(t, c.open(1), "move the data folder aside")
		})
	}
}

func TestDamagedSnapshotStopsTheReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1).start(1)
	c.write(1, 20)
	c.await("there is a snapshot", func() bool {
		return len(ok(filepath.Glob(c.replicas[1].cfg.Dir+"/snapshots/*.snapshot"))(t)) > 0
	})
	c.write(1, 10)
	c.crash(1)
	c.damage(1, "snapshots/*.snapshot", c.written[4], flip)
	wantError(t, c.open(1), "wrong checksum")
	if held := c.replicas[1].list.all(); len(held) > 0 {
		t.Errorf("the machine was given %q", held)
	}
}

func TestUnwritableSnapshotFolderStopsTheReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1).start(1)
	r := c.replicas[1]
	c.settle(1)
	check(t, os.Remove(filepath.Join(r.cfg.Dir, "snapshots")))
	c.await("it stops", func() bool { return r.Propose([]byte("x")) != nil })
	wantError(t, r.Read(c.ctx()), "cannot write to "+r.cfg.Dir)
}

func TestDataFolderHasOneOwner(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1).start(1)
	wantError(t, Salvage(c.replicas[1].cfg.Dir, "test", &list{}), "in use by another process")
}

func TestBadConfigurationIsRefused(t *testing.T) {
	t.Parallel()
	for want, spoil := range map[string]func(*Config){
		"outside the data folder": func(cfg *Config) { cfg.MembersFile = filepath.Join(cfg.Dir, "members") },
		"listed twice":            func(cfg *Config) { cfg.Members = append(cfg.Members, cfg.Members...) },
		"no voter":                func(cfg *Config) { cfg.Members = nil },
		"not a valid replica id":  func(cfg *Config) { cfg.ID = 0 },
		"copy it from another":    func(cfg *Config) { check(t, os.WriteFile(cfg.MembersFile, []byte("{"), 0o600)) },
		"has format 2":            func(cfg *Config) { check(t, os.WriteFile(cfg.MembersFile, []byte(`{"format":2}`), 0o600)) },
	} {
		t.Run(strings.ReplaceAll(want, " ", "_"), func(t *testing.T) {
			c := newCluster(t, 1)
			spoil(&c.replicas[1].cfg)
			wantError(t, c.open(1), want)
		})
	}
}
