package home

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/importer"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// A bridge is the program that reads the data of some earlier releases.
type bridge struct {
	// releases words them. The program's name is that of the first bridge, and then suffix.
	releases, suffix string
	handoverName     string
	read             func(file []byte) (*state.Live, handover.Digest, error)
}

const (
	bridgeName = "palisade-bridge"
	// logFormatOf06 is also the format that such a log is labelled with.
	logFormatOf06 = 2
)

var (
	bridgeOf05 = bridge{"a release before 0.6", "", handover.FileName, func(file []byte) (*state.Live, handover.Digest, error) { return importer.Read(bytes.NewReader(file)) }}
	bridgeOf06 = bridge{"release 0.6", "-0.6", handover.SnapshotName(logFormatOf06), loadSnapshot}
)

func bridgeFor(logFormat int) bridge {
	if logFormat == logFormatOf06 {
		return bridgeOf06
	}
	return bridgeOf05
}

func loadSnapshot(file []byte) (*state.Live, handover.Digest, error) {
	s, err := state.Load(bytes.NewReader(file))
	if err == nil {
		err = s.CheckLoaded()
	}
	return s, handover.DigestOfSnapshot(file), err
}

func (b bridge) handoverIn(dataDir string) string { return filepath.Join(dataDir, b.handoverName) }

// importFrom returns nil if the bridge has left no handover.
func (b bridge) importFrom(dataDir string) (*importedState, error) {
	path := b.handoverIn(dataDir)
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil //nolint:nilnil // as said
	} else if err != nil {
		return nil, err
	}
	s, digest, err := b.read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &importedState{s, digest.String(), path}, nil
}

// askBridge runs a bridge. That is killed if ctx ends or this process dies.
func askBridge[Answer any](ctx context.Context, b bridge, request any, args ...string) (answer Answer, err error) {
	self, err := os.Executable()
	if err != nil {
		return answer, err
	}
	encoded, err := cbor.Marshal(request)
	if err != nil {
		return answer, err
	}
	cmd := exec.CommandContext(ctx, cmp.Or(os.Getenv(handover.BridgeVariable), filepath.Join(filepath.Dir(self), bridgeName))+b.suffix, args...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(encoded), os.Stderr
	// The kernel sends that signal when the thread ends, and not the process. A terminal's own signals go to this process alone.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	out, err := cmd.Output()
	switch _, ran := errors.AsType[*exec.ExitError](err); {
	case ctx.Err() != nil:
		return answer, ctx.Err()
	case ran && cmd.ProcessState.ExitCode() == 1 && len(out) > 0:
		return answer, errors.New(strings.TrimSpace(string(out)))
	case ran:
		return answer, fmt.Errorf("%s, which was run as %s, has failed: %w", cmd.Path, bridgeName+b.suffix, err)
	case err != nil:
		return answer, fmt.Errorf("the data is of %s, which only %s can read; the packages have that, and `make build` builds it: %w", b.releases, bridgeName+b.suffix, err)
	}
	decoding, err := cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32}.DecMode()
	if err != nil {
		return answer, err
	}
	if err := decoding.Unmarshal(out, &answer); err != nil {
		return answer, fmt.Errorf("%s does not answer as %s does: %w", cmd.Path, bridgeName+b.suffix, err)
	}
	return answer, nil
}
