# A host asks its peers for the controllers

## The problem

A host that is off while every controller is replaced knows no address that answers. Release 0.5.0 had controllers call each absent host at its last address.
They had none for a host that had never joined. And a restore had to forget them all, or a trial restore on spare machines would have drawn dark hosts from the real cluster for good, since a host never returns to an epoch. Such hosts stayed dark.

## What was chosen

The host asks. It keeps the addresses of up to 32 present and former witnesses, beginning with those in the answer to its enrolment. Witnesses are spread over zones and racks, and every host is told of them anyway.
While it is dark and no controller answers, it asks one of them a second. A host that is being served names its own controller, and the asker tries that like any that the cluster once had.

- The question and the answer are not sealed, since the two hosts may be in different epochs. A nonce keeps blind senders out, the answer is no larger than the question, and TLS proves who the controller is.
- A host names no controller while a restore waits for hosts. So a witness that is lent to a trial leads nobody there.
- A host with a lease asks nobody, so an outage that the witnesses bridge adds no traffic.

**The leader summons the witnesses.** At first nobody called, and so [a fleet that was all off stayed dark](../bugs/leases/fleet-that-was-off-stayed-dark.md). The leader now sends one byte a second to each seat of the panel.
A witness that is dark, and that no controller answers, tries the sender as it would a referral. That needs no record of its own, and is safe for a trial, since a restore empties the panel and seats only hosts that have joined it.
A host that went off earlier knew witnesses that went off later, so the questions lead from the last panel to every host.

## Options

None of the others was built.

| option | why not |
| --- | --- |
| Keep calling, and keep the addresses through a restore | A trial restore would call the real cluster's hosts. |
| Call only once a restore's hold has ended | The operator of a trial declares the real hosts off to end it. |
| Save every host's address | Each join would then concern every host. |
| Broadcast or multicast | It does not cross routers. |

## What it costs

Calling reached a host whose peers were all gone, and asking does not. The operator must give such a host a new address. So too one that enrolled before any other had joined and has never run, or one that has not run since 0.5.0, since neither has peers.
A witness that is lent to a trial names the trial's controller once its hold has been ended, so the manual says to lend none.

`TestAHostFindsReplacedControllersThroughItsPeers` and `TestNoHostIsReferredToARestoreThatWaitsForIt` are scripts of the simulation.
