package daemon

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/node/backup"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

func smallCluster(at revision.Number) (_ *state.Live, tenant id.Tenant) {
	s := state.New()
	operator := s.Apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: [32]byte{1}, Revision: at}}).Token
	s.Apply(&apply.Command{Actor: operator, EnrolHost: &apply.EnrolHost{Name: "host-1", Capacity: model.Size{CPUs: 1, MemoryMiB: 1}}})
	return s, s.Apply(&apply.Command{Actor: operator, CreateTenant: &apply.CreateTenant{Name: "acme"}}).Tenant
}

func nothing(io.Writer) error { return nil }

// restorer returns what runs the command on a backup, and checks whether that succeeds and what it says.
func restorer(t *testing.T, snapshot, history func(io.Writer) error) func(succeeds bool, words string, flags ...string) {
	var archive bytes.Buffer
	path := filepath.Join(t.TempDir(), "backup")
	authority, err := pki.NewAuthority()
	if err := errors.Join(err, backup.Write(&archive, authority, time.Now(), backup.Doubts{}, snapshot, history, nothing), os.WriteFile(path, archive.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	return func(succeeds bool, words string, flags ...string) {
		t.Helper()
		var out strings.Builder
		cmd, dir := restoreCommand(), t.TempDir()
		cmd.PersistentFlags().String("config", "", "")
		cmd.SetArgs(append([]string{path, "--old-cluster-is-off", "--name", "new", "--dir", filepath.Join(dir, "new"), "--config", filepath.Join(dir, "config")}, flags...))
		cmd.SetOut(&out)
		cmd.SetErr(&out)
		cmd.SilenceUsage = true
		err := cmd.Execute()
		if made, _ := os.ReadDir(dir); (err == nil) != succeeds || (len(made) > 0) != succeeds || !strings.Contains(out.String(), words) {
			t.Errorf("with %v it made %v, and said: %s", flags, made, &out)
		}
	}
}

func TestRestoreRefusesAnAddressThatVMsReach(t *testing.T) {
	s, _ := smallCluster(revision.Current)
	restore := restorer(t, s.Snapshot(), nothing)
	restore(false, "VMs could reach", "--address", "192.0.2.40", "--listen", "127.0.0.1")
	restore(true, "suspended", "--address", "192.0.2.40", "--listen", "127.0.0.1", "--firewalled")
	restore(true, "allowed again", "--address", "127.0.0.1", "--resume-all")
}

func TestRestoreComparesTheStateWithItsFingerprints(t *testing.T) {
	s, _ := smallCluster(revision.Current)
	var saved bytes.Buffer
	if err := s.Snapshot()(&saved); err != nil {
		t.Fatal(err)
	}
	// The host is renamed in its part, whose checksum follows it.
	data := saved.Bytes()
	name := bytes.Index(data, []byte("host-1"))
	for start := range name {
		var part []byte
		if rest, err := cbor.UnmarshalFirst(data[start:], &part); err == nil && len(rest) > 4 && bytes.Contains(part, []byte("host-1")) && binary.BigEndian.Uint32(rest[1:]) == crc32.ChecksumIEEE(part) {
			copy(data[name:], "host-2")
			binary.BigEndian.PutUint32(rest[1:], crc32.ChecksumIEEE(bytes.Replace(part, []byte("host-1"), []byte("host-2"), 1)))
		}
	}
	restore := restorer(t, func(w io.Writer) error { _, err := w.Write(data); return err }, nothing)
	restore(false, "needs a review", "--address", "127.0.0.1", "--resume-all")
	restore(true, "the hosts that it loaded", "--address", "127.0.0.1")
}
