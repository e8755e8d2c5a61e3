package cli

import (
	"encoding/json"
	"errors"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func rawCommand() *cobra.Command {
	var bodyFile string
	cmd := Command("api METHOD PATH", "Send any request, and print the answer", func(s *Session, args []string) error {
		var body any
		if bodyFile != "" {
			text, err := s.readText(bodyFile)
			if err != nil {
				return err
			}
			body = []byte(text)
		}
		var answer []byte
		// With its slash, the path cannot be read as more of the host's name, which would send the token elsewhere.
		err := s.Client.Do(s.Context(), strings.ToUpper(args[0]), "/"+strings.TrimLeft(args[1], "/"), body, &answer)
		if e, ok := errors.AsType[*client.Error](err); ok && e.Status != 0 {
			return errors.Join(err, s.printJSON(e, "  "))
		}
		switch {
		case err != nil:
		case json.Valid(answer):
			err = s.printJSON(json.RawMessage(answer), "  ")
		default:
			_, err = io.WriteString(s.OutOrStdout(), escape(string(answer), "\n\t", goEscape))
		}
		return err
	})
	cmd.Annotations[takesTenant] = "no" // the path says
	cmd.Example = "  palisade api GET /openapi.json\n  echo '{\"name\": \"web\"}' | palisade api POST /v1/tenants/self/groups -f -"
	cmd.Flags().StringVarP(&bodyFile, "file", "f", "", "the request's body, or - for standard input")
	return cmd
}
