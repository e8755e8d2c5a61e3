package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// loginPort is fixed, since many providers want the whole address to which they send a browser back.
const loginPort = 7480

type loginFlags struct {
	idToken, ca, save string
	port              uint16
	noBrowser         bool
}

func loginCommand() *cobra.Command {
	var flags loginFlags
	cmd := Command("login [RULE]", "Sign in through OpenID Connect, and get a short-lived token", nil)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return explainError(flags.login(&Session{Command: cmd}, args))
	}
	cmd.Long = cmd.Short + `.

The operator names the rule. The token goes into the config file, which is made if you give --endpoint. Later logins need no argument.
A person signs in with a browser. A job shows the ID token that its CI system gives it.`
	cmd.Annotations[takesTenant] = "no"
	f := cmd.Flags()
	f.StringVar(&flags.idToken, "id-token", "", "use no browser, but the ID token in this `file`, or - for standard input")
	f.StringVar(&flags.ca, "ca", "", "a PEM `file` of the cluster's authority, if the API has no certificate that this system trusts")
	f.StringVar(&flags.save, "save", "", "write this config `file`, and leave the one in use alone")
	f.Uint16Var(&flags.port, "port", loginPort, "the provider sends the browser back to http://127.0.0.1:PORT/callback; 0 takes any that is free")
	f.BoolVar(&flags.noBrowser, "no-browser", false, "only print the provider's address")
	return cmd
}

func (f *loginFlags) login(s *Session, args []string) error {
	a, err := f.cluster(s)
	if err != nil {
		return err
	}
	path := cmp.Or(f.save, ConfigPath(s.Command))
	old, err := access.Load(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if old.Token != "" && old.SignIn == "" {
		return fmt.Errorf("%s may hold the only copy of a token: sign in to another file, with --save FILE", path)
	}
	if a.SignIn = cmp.Or(strings.Join(args, ""), old.SignIn, a.SignIn); a.SignIn == "" {
		return errors.New("name the rule under which to sign in, as in `palisade login acme`; the operator knows yours")
	}
	c, err := a.WithToken("").Client()
	if err != nil {
		return err
	}
	defer c.Close()
	s.Client = c.WithRetryFor(retryFor)
	token, err := f.getToken(s, a.SignIn)
	if err != nil {
		return err
	}
	if a.Token = token.Secret; os.Getenv("PALISADE_TOKEN") != "" {
		fmt.Fprintln(s.ErrOrStderr(), "PALISADE_TOKEN is set, and is used in place of the new token until you unset it.")
	}
	if err := a.Save(path); err != nil {
		return errors.Join(err, s.Client.WithToken(token.Secret).RevokeToken(s.Context(), token.ID))
	}
	token.Secret = ""
	return s.Print(token, func(t Table) {
		t.Line("signed in as %s, with the %s token %s%s", token.Name, token.Role, token.ID, wordExpiry(token))
		if f.save != "" {
			t.Line("to use it, set PALISADE_CONFIG=%s", path)
		}
	})
}

// cluster needs no config file if it is given an endpoint.
func (f *loginFlags) cluster(s *Session) (access.Access, error) {
	a, err := Access(s.Command)
	if _, missing := os.Stat(ConfigPath(s.Command)); errors.Is(missing, fs.ErrNotExist) {
		if len(a.Endpoints) == 0 {
			return a, fmt.Errorf("there is no config file at %s, so give the API's address with --endpoint", ConfigPath(s.Command))
		}
		err = nil
	}
	if err == nil && f.ca != "" {
		a.CA, err = s.readText(f.ca)
	}
	return a, err
}

func (f *loginFlags) getToken(s *Session, rule string) (*client.Token, error) {
	switch {
	case f.idToken == "":
		return f.useBrowser(s, rule)
	case strings.HasPrefix(f.idToken, "eyJ") && strings.Count(f.idToken, ".") == 2:
		return nil, errors.New("--id-token takes a file, or - for standard input, and not the token itself, which other users of this machine can see on a command line")
	}
	text, err := s.readText(f.idToken)
	if err != nil {
		return nil, err
	} else if blank(text) {
		return nil, errors.New("the ID token is empty: check that the job is allowed one")
	}
	return s.Client.Login(s.Context(), rule, strings.Join(strings.Fields(text), ""))
}

func (f *loginFlags) useBrowser(s *Session, rule string) (*client.Token, error) {
	ctx, stop := context.WithTimeoutCause(s.Context(), 10*time.Minute, errors.New("nobody has signed in within 10 minutes"))
	defer stop()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", fmt.Sprintf("127.0.0.1:%d", f.port))
	if err != nil {
		return nil, fmt.Errorf("the browser has nowhere to come back to, so end any other login, or choose another --port: %w", err)
	}
	defer listener.Close()
	login, err := s.Client.BeginLogin(ctx, rule, fmt.Sprintf("http://%s/callback", listener.Addr()))
	if err != nil {
		return nil, err
	}
	answers := make(chan url.Values)
	offer := func(answer url.Values) {
		select {
		case answers <- answer:
		case <-ctx.Done():
		}
	}
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/callback" {
			http.NotFound(w, r)
			return
		}
		const page = "Close this page, and go back to the terminal, which says whether you are signed in.\n"
		w.Header().Set("Content-Length", fmt.Sprint(len(page)))
		fmt.Fprint(w, page)
		_ = http.NewResponseController(w).Flush() // The command may end once it has the answer.
		offer(r.URL.Query())
	})}
	defer server.Close()
	go server.Serve(listener) //nolint:errcheck // It ends with Close.
	go func() {
		for lines := bufio.NewScanner(s.InOrStdin()); ctx.Err() == nil && lines.Scan(); {
			if pasted, err := url.Parse(strings.TrimSpace(lines.Text())); err == nil && !blank(lines.Text()) {
				offer(pasted.Query())
			}
		}
	}()
	fmt.Fprintf(s.ErrOrStderr(), "Sign in at this address:\n\n%s\n\nIf your browser is on another machine, it ends at a page that does not load. Paste that page's address here.\n", Harmless(login.URL))
	if !f.noBrowser {
		_ = openInBrowser(login.URL) // The address has been printed.
	}
	for {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case answer := <-answers:
			token, err := login.Finish(ctx, answer)
			if !errors.Is(err, client.ErrOtherLogin) {
				return token, err
			}
			fmt.Fprintf(s.ErrOrStderr(), "Still waiting: %v.\n", err)
		}
	}
}

func logoutCommand() *cobra.Command {
	cmd := Command("logout", "Revoke the token that `palisade login` got", func(s *Session, _ []string) error {
		a, err := access.Load(ConfigPath(s.Command))
		if err != nil {
			return err
		} else if a.SignIn == "" {
			return fmt.Errorf("the token in %s does not come from `palisade login`; to end it, use `palisade token revoke`", ConfigPath(s.Command))
		}
		own := s.Client.WithToken(a.Token) // and not the environment's
		me, err := own.WhoAmI(s.Context())
		if err == nil {
			err = own.RevokeToken(s.Context(), me.ID)
		}
		if err != nil && client.CodeOf(err) != client.CodeUnauthorized {
			return err
		}
		a.Token = ""
		return s.printDone(a.Save(ConfigPath(s.Command)), "signed out")
	})
	cmd.Annotations[takesTenant] = "no"
	return cmd
}
