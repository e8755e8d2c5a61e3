# A console that acts

The console of 0.3 only read. To write, it had to keep the promises that the Go client keeps, in a page that can be reloaded at any moment. [The manual](../../docs/tenants/console.md) says what it does.

## Signing in by a link

| option | why not, or why |
| --- | --- |
| The token in the link | It would stay in the browser's history. |
| A code in one controller's memory | It would not work on another, and that controller would have to keep the token's secret. |
| A child token for each session | A limited token may make none. The trail would name the child, and its short life would stop it from revoking tokens that its maker can. Revoking its maker with `--keep-children` would leave it working. |
| **Further secrets in the token's own record** | Rights, name, suspension and end are the token's, with no rule to keep in step. |

The link's secret can only be traded, by a logged command, for one that the browser makes. The browser stores its own first. If the answer is lost, it tries that secret, and so learns whether it was the one that used the link.
The command line hands the link to the browser in a private file, since a program's arguments can be read by every user.

The first version had the state machine refuse a spent link as `unauthenticated`. For a token that has an end, the API took that for a dispute between clocks, and answered 503. It is now a conflict.

## Acting once

A write is stored in the tab, with its key and its date, before it is sent. A reload turns "sending" into "in doubt". A 428 renews the date only if no attempt went unanswered.
The first hole that remained was a person: one who closes a form that is in doubt, and fills in the same again, would have had a new key. Such a request now joins the one in doubt.
That gave a wrong answer of its own. A block was left in doubt, lifted from the command line, and asked for again: the old key's answer showed "Enforced", and nothing was blocked.
The page cannot tell whether its user means the old request or a new one, and to guess "new" would reboot a VM twice. So the form stays open, says when the request was first made, and offers to send it anew.
An answer that stalled after its headers was once shown as a refusal, because the browser's timeout is an error that has a `code`, as the API's refusals do.
Retries stop after a minute, since a reboot that arrives an hour late surprises its author.

## Showing effects first

`changes/check` says only whether a change would be refused, and `policy/plan` takes a whole file and knows nothing of members. To work the effects out in the page would have written the rules' arithmetic twice. So `changes/preview` puts the dry run's diffs through the plan's code.

Applying with the etag of the whole policy would make the preview exact, but any new VM changes that etag, so a busy tenant could never confirm. An edit carries the etag of its group or VM instead, and the page previews again just before it sends.
A change to another group within that one round trip goes unnoticed. A block has no etag, so its lifting carries the policy's from that second preview. An addition of a block carries none, since it must not fail in an emergency, and cannot shorten another.
Quotas have no version, and to store one would alter the replay of old logs. Their etag is a hash, which the API turns into the values that the command must still find.
A form used to remember the whole list of ticked groups, so "Load the latest" put a VM back into a group that someone had just taken it out of. It now remembers the clicks.

## Sorting web-2 before web-10

Sorting each page in the browser is wrong across pages. New keys for the indexes of names would change the order in which old commands visit VMs, and so the replay of old logs, and would break the search by prefix. A second index would cost every create on every replica.
So `order=natural` picks each page in one pass over the names.

These are medians of 11 requests from the browser, with 20,000 hosts and a tenant of 100,000 VMs. They were taken on four cores of a busy machine, so they are rough.

| request | first version | now |
| --- | --- | --- |
| 50 VMs, which take 5 ms in the index's order | 20 ms | 26 ms |
| 50 members of a group that has them all | 97 ms, to fetch each for its name | 26 ms, through the index of names |
| a filter that nothing matches | 100 pages of 20 ms, each a whole pass | one request of 65 ms |

Names can be chosen so that the index has them in the reverse of natural order. A page of 100,000 then takes 70 to 160 ms.
One tenant's flood of those cost others nothing, since it gets half of the turns for reads. Two such tenants raised a third's median read from 0.7 ms to 83 ms, where floods of plain pages raise it to 12 ms.
Sorts of long lists now have two turns of their own, and that read takes 0.5 to 0.7 ms. Each figure is of 60 reads in one run on those cores. The price is that large tenants' sorted pages wait for each other sooner.

## The map

The map read the whole list of hosts every two seconds: at 20,000 hosts, 20 pages of 223 kB and 20 ms each. `GET /v1/racks` gives names grouped by condition, in 285 kB and 58 to 83 ms. It has no ages, so an unchanged fleet gives the same answer and nothing is drawn again.
Past 4,000 hosts a square stands for a rack, since nobody finds one red cell among 20,000.

`go test -bench Views -benchtime 5x -count 3 ./internal/controller/console` times a view from the change of address until it is laid out. It uses the real API and state machine at the same size, with hosts that are only records. On those four cores, which Chromium shared:

| view | three runs |
| --- | --- |
| the fleet's map | 148 to 152 ms |
| the tenant's VMs | 80 to 88 ms |
| the group | 88 to 99 ms |
| a filter that nothing matches | 77 to 91 ms, and 2,710 ms in the first version |
| a search | 47 to 54 ms |

## Keeping the user's place

A panel used to replace its nodes whenever its data changed, which took the focus and closed entries. It now alters the nodes that it has, and rows go by their ids, so a focused button never becomes another VM's.
The browser's own restoring of the scroll position comes before the answers do. Each entry of the history therefore has a record in the tab, which is applied as panels arrive, until the user moves.

## The terminal

xterm.js writes style sheets as it runs, which the page's content policy forbids. It runs in a frame that alone allows inline styles. The frame has the page's origin, so it confines that policy and not the library.
The session asks for no replay. Old output may hold a guest's questions to its terminal, whose answers would be typed at today's prompt. The log is drawn first, with the keyboard detached.

In the first test every letter came twice. The cause was chromedp, which sends a character even after the page has taken the key.
