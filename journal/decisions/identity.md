# Identity: who may speak, and how a machine gets in

## The problem

Three kinds of link need to know who is at the other end: client to API, host to controller, controller to controller.
A host must speak only for itself and must never pass as a controller. Thousands of hosts must enrol with little
ceremony, be shut out at once when revoked, and never fail because someone forgot a renewal.

## Decisions

**One authority, and a role in each certificate.** The identity is a URI, `palisade://host/ID` or
`palisade://controller/CLUSTER/ID`. Only a controller's certificate may serve, and each listener asks for a role during
the handshake. `TestEachLinkAdmitsOnlyItsRole` tries twelve pairings. Keys are ECDSA P-256, because the same
certificate serves the web console and browsers do not take Ed25519.

**The replicated state admits a key; the certificate only carries the name.** A revocation list would be a second
store that has to reach every replica. Instead the state holds each host's key fingerprint, so revoking is an ordinary
command, and renewing, which keeps the key, is no command at all.

**Every controller holds the authority's key.** The options were a key kept offline (enrolment and renewal then need a
person), a key on one controller (a single point of failure), and a key in the replicated state (a controller could not
make the certificate that it needs to fetch that state). With the key in each folder, a controller has no certificate on
disk at all: it makes one at start and again when due. The cost is real. A removed controller's disk, or a backup, can
mint any identity, and the authority cannot be rotated.

**Certificates reach a year either way.** The usual advice is short lives. But leases assume nothing about the readings
of clocks, and a certificate good for a day would quietly add that assumption back: a stepped clock would cut a healthy
host off. Short lives would buy little, as revocation does not rest on expiry. So a certificate is valid from a year
before its issue to a year after, and is renewed at 30 days. `TestClocksMayBeMonthsApart` checks 330 days each way.

**Hosts renew on their own port, not through the API.** The first sketch was an API route. That needs client
certificates on the API's listener, a route open without a token, and a second list of addresses on each host that goes
stale when controllers are replaced. Now a host offers a second protocol name in the handshake, at whichever controller
its agent last reached, and reads one certificate. The handshake is the whole request.

**A join token holds the whole CA certificate, not its hash.** A hash is shorter, but the joiner must then connect with
verification off and check the chain by hand. With the certificate, it is an ordinary client, and shows the secret only
after an ordinary handshake. The token is about a thousand characters, which does not matter for something that is
piped, and is never taken as an argument.

**A new controller asks for its own vote.** Making a second voter of a machine that has not started would stop a
one-voter cluster. So joining adds a non-voter, and the daemon promotes itself once it has caught up.

**Addresses are IPv4 literals.** DNS names were accepted at first. But hosts keep VMs away from controllers by address,
and the state machine cannot resolve a name, so a named controller would have been open to VMs. Names remain for the
API's certificate (`--api-name`).

## Figures

`go test ./cmd/palisade -run '^$' -bench Enrol -benchtime 4000x`: 4,000 hosts through three controllers, 64 at a time,
with new keys and a fsynced commit each, took 1.62, 1.43 and 1.23 s on a shared 32-core machine.

## Faults found

- **A spent token could have fetched the authority's key.** To make retries safe, repeating a controller's record costs
  no use of the token. But a controller's id is in its certificate and its addresses are public, so anyone with a spent,
  unexpired token could repeat them and get the answer. Found by reading the state machine's retry rule beside the
  handler. The record now holds a hash of the request's idempotency key; `TestJoinTokens` tries the replay.
- **Rewriting the operator's file kept its old permissions.** `renameio.WriteFile` copies the mode of an existing file,
  whatever mode it is given, so a token saved over a world-readable file was world-readable. `TestFileIsPrivateAndStrict`
  failed on its first run.
