package cli

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func apiCertificateCommand() *cobra.Command {
	set := Command("set CERT KEY", "Have every controller show this chain, with no restart", func(s *Session, args []string) (err error) {
		var spec client.APICertificateSpec
		if spec.Chain, err = s.readPEM(args[0]); err != nil {
			return err
		}
		if spec.Key = spec.Chain; args[1] != args[0] {
			if spec.Key, err = s.readPEM(args[1]); err != nil {
				return err
			}
		}
		return s.printCertificate(s.Client.SetAPICertificate(s.Context(), spec))
	})
	set.Long = set.Short + `.

CERT holds the server's certificate and its issuers, and KEY its private key, both in PEM. One file may be both, and - is standard input.
Clients that call the API by one of the certificate's names get it. Config files that hold the cluster's authority keep working.`
	set.Example = "  palisade api-certificate set fullchain.pem privkey.pem"
	show := Command("show", "Show the names that it covers, and when it ends", func(s *Session, _ []string) error {
		return s.printCertificate(s.Client.APICertificate(s.Context()))
	})
	remove := Command("remove", "Go back to the cluster's own authority", func(s *Session, _ []string) error {
		return s.Client.RemoveAPICertificate(s.Context())
	})
	return parent("api-certificate", "Serve the API and the console with a certificate that customers already trust", set, show, remove)
}

func (s *Session) readPEM(path string) (string, error) {
	text, err := s.readInput(path)
	if err == nil && !utf8.Valid(text) && !strings.Contains(string(text), "-----BEGIN") {
		return "", fmt.Errorf("%s is not in PEM: if it is in DER or PKCS #12, convert it with openssl", path)
	}
	return strings.ToValidUTF8(string(text), "?"), err // Tools write a subject's name above its certificate, in any encoding.
}

func (s *Session) printCertificate(c *client.APICertificate, err error) error {
	if err != nil {
		return err
	}
	return s.Print(c, func(t Table) {
		t.Row("names", strings.Join(c.Names, ", "))
		t.Row("issuer", c.Issuer)
		t.Row("expires", c.Expires)
		t.Row("sha256", c.SHA256)
	})
}
