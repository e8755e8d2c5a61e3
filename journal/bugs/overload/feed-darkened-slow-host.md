# One tenant's lists got a host on a slow link fenced

Found by a model tester of sizes, with the case `feed-darkens-slow-host`.

**How it showed.** A tenant replaced 1,000 blocks each second, and its host's link took 200 kbit/s. The host was fenced again and again, and was dark for all its tenants for 3 to 21 s.

**Causes.** Nothing paced updates. Chases, replicas that stepped in, and the answers through five witnesses each repeated all that the host lacked, so it heard no answer and often did not learn that it was behind.
And it shed a tenant only for a single pull of over 56 KB.

**Fix.** A host pulls whatever is over a packet once its chases have repeated 3.5 KB, its requests go unanswered, or its pulls have found its link slow. It says the last in its acknowledgements. Its pulls then pause for the answer to a request for the lease.
It sheds by all that a lag has pulled, the heaviest tenants first.

The simulation swept feeds of 6 to 90 KB, every 0.3 to 4 s. The grid changed on the way, so only the rows with the same total compare.

| step | feeds that darkened or fenced the host |
| --- | --- |
| Before, at 64 to 480 kbit/s | 60 of 75 |
| Repeats bounded, and shedding by the whole lag | 21 of 48 |
| The host reports a slow or a quick link | 11 of 48 |
| No trust in a link that was quick: a lone host pulls what is over 28 KB | 8 of 48 |
| Pulls yield to answers | 5 of 48 |
| Repeats count while the head only creeps; three seeds each, at 140 to 480 kbit/s | 3 of 36, all at 140 |

**Wrong guesses.** That a link which was quick a moment ago can be sent 90 KB: it had just become slow. That every chased host should pull: one that is only short of CPU then did more work, so a head that moves within 200 ms keeps its pushes.

A model tester found a third, with `feed-sheds-small-neighbours`: that the sum of all lags says whether they are bulky. Ten small neighbours were shed. Each tenant must now be bulky itself, and a shed one leaves a slow link to the others while they are behind.
The host was then still fenced, since each of their changes sent it a full packet. A slow link now gets five updates a second, and no edits through witnesses. The ten then lost no packet.

**Cost.** A lone host's change of over 28 KB takes a few more round trips. The hosts' protocol has one more flag.

**Left.** The first update is sent before anything is known of the link. If that alone occupies it for about 3 s, the host can still be fenced once. That takes a queue of seconds, and 28 KB at 64 kbit/s or a rack's round at more. `TestKnownAFirstPushDarkensAHostOnAVerySlowLink` shows it.

**Test.** `TestAFeedThatFillsASlowLinkCostsOnlyItsTenant`.
