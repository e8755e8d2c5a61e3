package home

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
)

// askBridge runs the program that reads the data of releases before 0.6. It is killed if ctx ends or this process dies.
func askBridge[Answer any](ctx context.Context, request any, args ...string) (answer Answer, err error) {
	self, err := os.Executable()
	if err != nil {
		return answer, err
	}
	encoded, err := cbor.Marshal(request)
	if err != nil {
		return answer, err
	}
	cmd := exec.CommandContext(ctx, cmp.Or(os.Getenv(handover.BridgeVariable), filepath.Join(filepath.Dir(self), "palisade-bridge")), args...)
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
		return answer, fmt.Errorf("%s, which was run as palisade-bridge, has failed: %w", cmd.Path, err)
	case err != nil:
		return answer, fmt.Errorf("the data is of a release before 0.6, which only palisade-bridge can read; the packages have that, and `make build` builds it: %w", err)
	}
	decoding, err := cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32}.DecMode()
	if err != nil {
		return answer, err
	}
	if err := decoding.Unmarshal(out, &answer); err != nil {
		return answer, fmt.Errorf("%s does not answer as palisade-bridge does: %w", cmd.Path, err)
	}
	return answer, nil
}
