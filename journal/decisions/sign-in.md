# A sign-in rule is a token, and tasks are a list of what is open

## The problem

A trial of the manual as a hoster would use it failed a security review. There were only bearer tokens, which CI had to store, and the trail named no person. The narrowest token that could take a snapshot could delete the VM. A backup held the authority's key in the clear.

None of this is on the way of a change, so the options were judged by what can go wrong, and none was timed.

## Where a rule lives

| option | verdict |
| --- | --- |
| Each request carries the provider's JWT. | Every request would verify a signature, and none could be revoked. The log checks its actor again when a command applies, and cannot call a provider. Not built. |
| A kind of record of its own. | It would need its own answers to a leaked operator's token, a restore, a deleted tenant, the review and the trail. Not built. |
| **A token with no secret,** from which the short-lived ones descend. | Chosen. All five come from rules that tokens have. It needed two exceptions: it never authenticates, and it does not count as the last lasting operator's token. |

Callers name the rule. To try every rule of an issuer would leave open which of two rights a person gets, and a list of rules for the console's buttons would tell strangers the tenants' names.

## Who trades the code

The controller does, and not the command or the browser. So the console needs no CORS at the provider and keeps its content policy, a client's secret stays on the controllers, and a person's ID token never leaves them. The nonce is derived from the new token's secret, so a code serves only the attempt that asked for it. At first it was the secret's hash. But a retry finds its token by that hash alone, so whoever saw the nonce could read the token's name and dates. It is now the hash of that hash, which only the controller is sent.

The price is that strangers make controllers call out. go-oidc fetches the keys again for every bad signature, so those reads are paced at one a second, for which good tokens do not wait. Trades of codes take turns by the caller's address. Left to itself, the oauth2 package sends a refused code a second time in another style, so the style is fixed.

A provider's description and keys were fetched anew after five minutes, so one failed fetch refused every sign-in for 2 s. To keep the old ones until a fetch succeeds would let a withdrawn key work without bound. So the refresh now begins at half that time, and the old ones serve until their five minutes are over.

The device flow is not built. To paste the browser's last address covers a login over SSH, with any provider.

## Replays

The log keeps a hash of each ID token that was traded, until it has expired. The first idea was to keep that in the token that it got, but a logout would then have freed it. A hash of the whole JWT fails too: the last character of a signature has bits that decoders ignore, so one token has several spellings, and a test tries one. So the hash is of the decoded claims.

A restore loses the later hashes, so it refuses every ID token that may have been issued before it. A provider's clock may lead by five minutes, so that includes those dated up to five minutes after it. At first it did not, and such a token could be traded twice.
Nobody signs in for those minutes, but the restore has made an operator's token, and the rules await the review anyway. To refuse only tokens that are dated ahead on arrival would not do, since the thief can wait.

## Tasks

A read-only token gets every `GET` but five, so a new route is open to it until somebody remembers. A token with tasks is meant to sit inside a VM, so it goes the other way: routes, commands and edits are closed unless a table names them. The frame judges routes, since exports and consoles write nothing. The state judges commands and each edit, since one route takes any change.

`snapshot` and `floating` mean what people would guess, deletion included. `snapshot-create` and `floating-attach` are for jobs that should be able to destroy nothing.

## Backups

The command encrypts, and not the controller, since it must first open the backup to check it, and a job then needs only the public key. The file is plain age, so `age --decrypt` opens it without Palisade. `salvage` cannot tell whether an encrypted file is newer than its own, and so never replaces one.
