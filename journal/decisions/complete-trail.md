# A trail with every effect

## The problem

Each handler worded its own entry, and left things out. A drain that erased a disk showed as "move VM". A resize had no sizes, a token no scope or end, and an image no checksum.
Deleting a tenant ended its tokens without a word.

## Options

Only the chosen one was built.

| option | why not, or why |
| --- | --- |
| Mend each handler's sentence | The next field or command would be left out again. |
| Store each altered record whole | It would put user data, key hashes and bookkeeping in the history, and tie its format to the state's. |
| Have each handler pass the records that it alters | It is cheap, but a handler can still forget one. |
| Compare the state before and after the command | Chosen for hosts, tenants, tokens, images, controllers and networks. The containers are copy-on-write, so the comparison skips all that the two share. |

Tenants' changes, reports and rollouts are nearly all of the log, and skip the comparison. A draft already has the differences of its VMs and groups.

Each kind of record lists its own values, since no rule could say that a key is shown by its fingerprint. Tests find by reflection any field, stored kind, command or edit that the lists miss.
On their first run against new code they named four fields of tokens and hosts that had just been added.

## When a change takes hold

See [operations](operations.md). A host's revocation was the other entry that was dated too early: the host passes traffic until its lease ends.
A deleted VM's entry is dated by the end of its traffic, and not by the erasure of its disk, which can wait for a host that is away.
