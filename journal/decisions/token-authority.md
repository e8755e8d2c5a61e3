# Judging tokens on facts that hold

Each of these faults judged a token on something old or forgotten. This page supersedes what older pages say of a token's capped life, and of `status` without a quorum.

## A refusal of an expired token is final

A token that ended while a lone controller was down worked again once that clock was set back. Deleting it at the start, by the wall clock, would let one fast clock delete every token.
So the expiry is logged when the token is first shown and refused, and the 401 waits for that. The command is judged by the leader's time, so a controller that has yet to hear the others' clocks ends no token: it answers 503.
A clock that is far ahead now ends the tokens that are shown meanwhile, which is why root can make a new one on the local socket.

A token that is never shown during the wrong time cannot be helped. The controller then sees what it would see after a quick restart.

## Tokens with no recorded maker

| option | why not |
| --- | --- |
| Suspend them at the upgrade | Every tenant of 0.2.3 would lose access, with no sign of any leak. |
| Only list them | One would still outlive its maker, if the operator revoked that before reviewing. |
| **List them, and suspend one when an older token that reached as far is revoked** | Chosen. It goes by the times of creation, which are all that is known. |

## A token's life

A life longer than the maker's was cut without a word. It is now refused. With no life given, the token ends with its maker, and the CLI prints when.
An operator can make an *independent* token for a tenant. That lets a thief with an operator's token leave one behind, so its maker is still recorded, and the maker's revocation names it. Operators' tokens are never independent.
At first the thief could still hide one, by making it through a second token that lasted three seconds: nothing that remained had made it. It now passes to the nearest maker that remains.
And a customer who replaced such a token with `--keep-children` got one that descended from the employee's after all, and was deleted when that expired. The kept children now inherit the independence.

Each expiry sorted all expiring tokens, and each revocation of an operator's token sorted all tokens, to find the children. One index by maker replaces both. Among 100,000 tokens, `BenchmarkOneExpiryAmongManyTokens` gave about 14 µs for one expiry and one new token, in one run on a shared machine.

## Without a quorum

A controller that is cut off cannot know that a token has been revoked. To refuse `status` and metrics would blind the operator exactly then, so it tells a token only about the controllers, and root gets the rest on a socket.
The fleet's gauges stay as series with the value -1. Zero would be a wrong answer, and a missing series looks like a failed scrape.

## Idempotency keys with no date

An undated retry ran again once its key had been pushed out by 400,000 others. Refusing undated keys would break programs that follow the manual, so they are kept for 24 hours, and a sender with no room is refused.

| how to count 24 hours | why not |
| --- | --- |
| Each command's time | One fast clock would forget every key. |
| As for tokens, by the steady clock from when a key is first seen | A watch for each of a million keys. |
| **A tick that the leader logs every 10 minutes of its steady clock** | Chosen. Outages only lengthen the day. |

The room is 1,500,000 keys, of which a tenant may hold a third of what is free. A fixed quota would be either tiny or, times 100,000 tenants, unbounded.

## A machine's join

A controller listened as soon as it had joined, while hosts heard of its addresses only with their next lease, so VMs could reach it for over a second. Its enrolment is now a barrier over the fleet, and it gets the cluster's key only after that.
A new host passes the same barrier, but only if VMs could reach its address, so a fleet in a closed network enrols as fast as before. At first a host that enrolled again at another address passed none, since a host has one route, and its old address must stay listed until it joins. VMs then reached the new machine after `agent join` had returned.
The new address now waits in a list that travels with the network, and the join takes it off in the version that changes the route. A third address in each route would have cost every host's entry a byte, for a rare event.
