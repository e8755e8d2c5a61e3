# Keys, user data and dry runs

## The problem

Keys were checked only for being one line, so RFC 4716 and PEM files let nobody in, and a PuTTY private key was stored. Gzip in base64, which is
Terraform's default, reached the guest as base64. And a plan knew none of the API's limits, so it destroyed a VM and then had the replacement refused.

## Where user data is unpacked

| option | outcome |
| --- | --- |
| In the API, storing text | 100 bytes of request become 32 KiB in the log, for each of 1,000 VMs. Data that was packed to fit the limit no longer fits. |
| In the API, storing bytes | The same, and the log, the wire and the host's JSON each need a new type. |
| **On the host** | The stored form is the one that was sent, and old logs replay unchanged. The API unpacks only to check, within 32 MiB a change. |

Base64 is taken off only if what is inside begins like user data. A row of `x` is valid base64 too.

`ssh.ParseAuthorizedKey` takes any first word for options, so a line of `known_hosts` parses, and sshd then ignores it. Options are checked against sshd's list.

## How a plan refuses

Linking the API's checks into the provider would catch bad values, but not the likeliest slip, an image that is not there. So the API has a dry run, which is the
commit's own code. Its verdict can be too strict, since the rest of the apply may make the group or free the quota. A create keeps only the refusals that
nothing could lift. A replacement keeps all, because a disk is at stake.

Under `-replace` or a taint the provider sees only a create. A VM that has the name now is then taken for the one that would go.

Checking each replacement alone was not enough. Two VMs whose memory grew with their user data each fitted the quota, both were destroyed, and one was refused.
Each plan of a replacement now leaves a note in the run's folder, and makes a dry run of all the notes. New and resized VMs are left out: Terraform plans those
again during the apply, when the notes are half carried out, and a false refusal then would fail a sound apply.

## Digests

A digest with a public salt would let a read-only token guess offline at a password in a known template. So the key stays on the controllers, differs by tenant,
and each guess is a request. Digests are not in the VM's own answer, since a page of 1,000 VMs would unpack and hash up to 250 MiB.

## Policy files

The YAML library gives the line where the enclosing block began. A binary search over prefixes finds the first line with which the same error appears, within 8 MiB
of parsing. A fence, `//` or an invisible character at the start of a line is refused before parsing: with no-break spaces, `rules:` had been read as a group's name.
