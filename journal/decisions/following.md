# A slow change takes one request

## The problem

The Go client held a write for 1 s, and then asked again after 2 s and every 4 s. With `OnProgress` it asked every 200 ms. In the collapse of `packed-turnover`, waits reached 3,500 requests a second, for 2,460 changes offered.
Each repeated wait could also scan every tenant that had a rollout, which took 10% of an overloaded controller. And `stages_ms` left out every change that outlasted its first request.

## The options

| option | requests for a change that takes 10 s | why not |
| --- | --- | --- |
| Holds that grow under `OnProgress` too | 5 or 6 | Load still grows as answers slow, and progress is late. |
| A short write, and then one long wait | 2 | It doubles the requests just when they hurt. |
| One long write | 1 | The caller never learns that its change is committed, so a timeout leaves it in doubt. |
| Informational answers (102) | 1 | Not built. We expected proxies and other clients' transports to drop them. |
| **Lines in the answer** | **1** | |

These counts follow from the holds, and tests pin the last. It was 4 requests before, or 50 under `OnProgress`.

## What the polls did besides

Short holds were also how a client found that its controller had stopped, so each cause needed another way out.

- **A controller that is cut off** would never see the change enforced. While anyone follows, it makes one linearizable read a second, and ends all waits if that fails.
- **A frozen controller** is found by the client, which asks for a sign of life only if nothing else has come from it for about 2 s. That is one request for all its waits. A lone client now leaves a frozen controller within 2.5 s, where its comparisons of the controllers often did so sooner.
- **A large request** would hold its memory for a minute, so it still times out, and a small one follows.

Progress costs the replica's lock, so all followers together get 500 lines a second at most.

## The scan

A wait needs a version's tenants only if the version is not pending in the path's tenant. An index in the state would cost every command. But a version never gains a tenant, so one index, built outside the applier for a tenth of the time at most, serves all waits for the versions that it covers.
It replaces a table of 65,536 recent changes, which helped only at the controller that had taken the write. We did not time it by itself.
