package importer

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fieldtest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func snapshot(s *state.Live) []byte {
	var b bytes.Buffer
	return must(&b, s.Snapshot()(&b)).Bytes()
}

// upgraded imports an old state, and gives it what a controller then does: a save, a load and the first command.
func upgraded(t *testing.T, old *handover.State) *state.Live {
	t.Helper()
	imported, err := Import(old)
	if err != nil {
		t.Fatal(err)
	}
	s := must(state.Load(bytes.NewReader(snapshot(imported))))
	if err := s.CheckLoaded(); err != nil {
		t.Fatal(err)
	}
	if err := s.Apply(&apply.Command{At: bridgetest.ClosedAt, Revision: revision.Current, Rollout: &rollout.Command{Start: 1}}).Err; err != nil {
		t.Fatal(err)
	}
	return s
}

// When this fails, a stored field has gone or has changed its type. Add a conversion that replaces it.
func TestEveryOldFieldIsCopiedOrConverted(t *testing.T) {
	if _, err := convert(new(handover.State)); err != nil {
		t.Fatal(err)
	}
}

// Controllers take their snapshots at different points of the log, and must still hand over and import the same.
func TestEveryReleasesLogsAndSnapshotsReachThisOne(t *testing.T) {
	for _, release := range bridgetest.Releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			logs, snapshots := bridgetest.Recorded(t, release)
			files := bridgetest.HandOver(t, slices.Concat(logs, snapshots)...)
			for i, log := range logs {
				t.Run(log.Name, func(t *testing.T) { checkReach(t, files[i], files[len(logs)+i]) })
			}
		})
	}
}

func TestStateFormats1To3ReachThisOne(t *testing.T) {
	logs := []bridgetest.Log{{}}
	for line := range strings.FieldsSeq(string(bridgetest.File(t, "format1/commands.hex"))) {
		logs[0].Commands = append(logs[0].Commands, must(hex.DecodeString(line)))
	}
	for _, format := range []string{"format1", "format2", "format3"} {
		logs = append(logs, bridgetest.Log{Snapshot: bridgetest.File(t, format+"/snapshot")})
	}
	files := bridgetest.HandOver(t, logs...)
	for _, file := range files[1:] {
		checkReach(t, files[0], file)
	}
}

func checkReach(t *testing.T, fromLog, fromSnapshot []byte) {
	old, digest, err := handover.Read(bytes.NewReader(fromLog))
	twin, twinsDigest, twinsErr := handover.Read(bytes.NewReader(fromSnapshot))
	if err != nil || twinsErr != nil || digest != twinsDigest {
		t.Fatalf("the log gives %v (%v), and its snapshot %v (%v)", digest, err, twinsDigest, twinsErr)
	}
	s := upgraded(t, old)
	saved := snapshot(s)
	if !bytes.Equal(saved, snapshot(upgraded(t, twin))) {
		t.Fatal("two controllers import different states")
	}
	if loaded := must(state.Load(bytes.NewReader(saved))); loaded.CheckLoaded() != nil || !bytes.Equal(snapshot(loaded), saved) {
		t.Fatal("the upgraded state does not load whole")
	}
	if old.Rollout.Epoch != 0 {
		checkKept(t, old, s.View)
	}
}

// checkKept asks the live state, as its readers do, for what the old one had.
func checkKept(t *testing.T, old *handover.State, s *store.View) {
	ledger, counts := s.Ledger(), s.Counts()
	got := []int{counts.Hosts, counts.Tenants, counts.VMs, int(ledger.Epoch()), int(ledger.Version())}
	if want := []int{len(old.Hosts), len(old.Tenants), len(old.VMs), int(old.Rollout.Epoch), int(old.Rollout.Version + 1)}; !slices.Equal(got, want) {
		t.Errorf("the hosts, tenants, VMs, epoch and version are %d, and not %d", got, want)
	}
	for _, was := range old.VMs {
		v := s.VM(id.Tenant(was.Tenant), model.VMRef{Name: was.Name})
		if v == nil || v.ID != id.VM(was.ID) || v.Host != id.Host(was.Host) || v.Disk != id.Disk(was.Disk) || len(v.Groups) != len(was.Groups) || s.HolderID(v.Tenant, v.Addr) != v.ID {
			t.Errorf("%+v has become %+v", was, v)
		}
	}
	for _, was := range old.Groups {
		g := s.Group(id.Tenant(was.Tenant), model.GroupRef{Name: was.Name})
		if g == nil || len(g.Rules) != len(was.Rules) || len(g.RuleSets()) != 1+len(slices.DeleteFunc(was.Sets, func(set handover.RuleSetID) bool { return set == "" })) {
			t.Errorf("%+v has become %+v", was, g)
		}
	}
	for _, was := range old.Rollout.Tenants {
		if floor := ledger.Table(id.Tenant(was.Tenant)).Floor(); floor != id.Version(was.Floor) {
			t.Errorf("the floor of tenant %d has gone from %d to %d", was.Tenant, was.Floor, floor)
		}
	}
	hadSession := slices.ContainsFunc(old.Rollout.Hosts, func(h handover.LedgerHost) bool { return h.Latest != 0 && !h.Off })
	if hadSession && !ledger.Held() || !ledger.ReplacingSecret() {
		t.Errorf("the upgrade holds confirmations: %v, and replaces the tunnel's secret: %v", ledger.Held(), ledger.ReplacingSecret())
	}
}

func TestAHandoverKeepsEveryFieldAndShowsAnyDamage(t *testing.T) {
	var file bytes.Buffer
	want := fieldtest.Filled[handover.State]()
	must(0, handover.Write(&file, want))
	if got, _, err := handover.Read(bytes.NewReader(file.Bytes())); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("it does not read what was written: %v", err)
	}
	for i := range file.Len() {
		damaged := bytes.Clone(file.Bytes())
		damaged[i] ^= 1
		if got, _, err := handover.Read(bytes.NewReader(damaged)); err == nil && !reflect.DeepEqual(got, want) {
			t.Fatalf("it reads another state with byte %d changed", i)
		}
	}
}

func TestTheDigestShowsAFieldThatTheEncodingOrTheFrozenTypesLose(t *testing.T) {
	type unsaved struct {
		ForgottenFailure uint64 `cbor:"-"`
	}
	type unknown struct {
		Forgotten uint64 `cbor:"999,keyasint"`
	}
	for _, records := range []any{&unsaved{1}, &unknown{1}} {
		var file bytes.Buffer
		must(0, handover.Write(&file, records))
		if _, _, err := Read(&file); err == nil {
			t.Errorf("%T is imported", records)
		}
	}
}

func TestACopyGoesByNumbersAndLosesNoField(t *testing.T) {
	type old struct {
		Name  string           `cbor:"1,keyasint"`
		Heirs map[uint8]*[]int `cbor:"2,keyasint"`
	}
	type renamed struct {
		Added bool             `cbor:"3,keyasint"`
		Notes map[uint8]*[]int `cbor:"2,keyasint"`
		Title model.Code       `cbor:"1,keyasint"`
	}
	type reduced struct {
		Name string `cbor:"1,keyasint"`
	}
	was := &old{"a", map[uint8]*[]int{1: {2, 0}, 2: nil}}
	if now := must(copyAs[renamed](was, nil)); !reflect.DeepEqual(now, &renamed{Title: "a", Notes: was.Heirs}) {
		t.Errorf("the copy is %+v", now)
	}
	if _, err := copyAs[reduced](new(old), nil); err == nil {
		t.Error("a field is lost with no conversion")
	}
	if now := must(copyAs[reduced](was, []string{"old.Heirs"})); now.Name != "a" {
		t.Errorf("the copy is %+v", now)
	}
}
