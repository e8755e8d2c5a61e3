package daemon

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestADaemonNeverWaitsForItsLogsReader(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer func(stderr *os.File, log *slog.Logger) { os.Stderr = stderr; slog.SetDefault(log) }(os.Stderr, slog.Default())
	os.Stderr = writer

	const logged = 50_000
	cmd, flags, ended := new(cobra.Command), serviceFlags{level: "info"}, make(chan error)
	cmd.SetContext(t.Context())
	go func() {
		err := flags.run(cmd, "host-1", func(_ context.Context, log *slog.Logger) error {
			for i := range logged {
				log.Info("a line", "n", i)
			}
			return nil
		})
		fmt.Fprintln(cmd.ErrOrStderr(), `{"msg": "why it ended"}`)
		ended <- err
	}()
	select {
	case err := <-ended:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(30 * time.Second):
		t.Fatal("the daemon waits for its log to be read")
	}

	_ = reader.SetReadDeadline(time.Now().Add(30 * time.Second))
	lines, known := bufio.NewScanner(reader), 0
	for known < logged+1 && lines.Scan() {
		var line struct{ Lines int }
		if err := json.Unmarshal(lines.Bytes(), &line); err != nil {
			t.Fatal(err)
		}
		known += max(line.Lines, 1)
	}
	if known != logged+1 {
		t.Errorf("%d lines were read or counted as lost, of %d", known, logged+1)
	}
}
