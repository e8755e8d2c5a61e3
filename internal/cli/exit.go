package cli

import (
	"errors"

	"github.com/spf13/cobra"
)

// ErrNo ends a command that has printed its answer, when that is no and --exit-code is given. It needs no message.
var ErrNo = errors.New("the answer is no")

// ExitStatus is 0 for success, 2 for ErrNo, and 1 for a failure.
func ExitStatus(err error) int {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, ErrNo):
		return 2
	}
	return 1
}

func exitCodeFlag(cmd *cobra.Command, when string) {
	cmd.Flags().Bool("exit-code", false, "exit with 2 "+when)
}

// printVerdict is Print for a command that has exitCodeFlag.
func (s *Session) printVerdict(yes bool, v any, draw func(Table)) error {
	err := s.Print(v, draw)
	if wanted, _ := s.Flags().GetBool("exit-code"); wanted && !yes && err == nil {
		return ErrNo
	}
	return err
}
