# Half datagrams left for the outside

A regression from [masquerading in the gate](../nat/next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** A VM gave its second fragment a TTL of 1. The first waited at the server, took in another tenant's bytes of the same identifier, and in numbers filled the server's queue.

**Cause.** Each piece left with its own header and the VM's own identifier. The gate also let later pieces go after it had refused the first.

**Fix.** Each piece gets the first one's TTL and TOS, and loses DF. The gate treats later pieces as it did the first. It shifts identifiers by a secret of the VM and the peer.

**Test.** `TestNoHalfDatagramLeaves`.

**Cost.** A note for each fragmented datagram.

**Left.** The network beyond may still lose a piece. Its datagram then meets another's identifier only by chance, as behind any NAT.
