# Never cutting a guest's power unasked

## The problem

A stop pressed the power button twice a second, cut the power after a minute, and said only `stopped`. A model tester's guest counted 20 presses in 10 s, and some systems take a second press as "cancel".
A host's shutdown cut every guest's power, and so did a guest's suspend or the loss of its tap.

## How often to press

A booting guest misses a press, which is why there were so many.

| option | why not, or why |
| --- | --- |
| Press once | A stop just after a start, as Terraform makes for a new stopped VM, would always be ignored. |
| Repeat every 10 or 20 s | It still pesters a guest that takes a minute to shut down. |
| Read the ACPI enable register through the monitor, and press once it is set | This is real evidence, but only of the kernel. The test guest enables the button before DHCP and starts `acpid` after it, so the press falls into that gap. |
| That, 3 s of delay from when the bit was first seen set, and one more press after 20 s for a guest that may be booting | Chosen. A guest that is up gets exactly one. |

At first the delay applied only if a stop had itself seen the bit clear. A stop of the test guest that came just after the bit was set then took 21 s, so the host now watches for the bit during every boot.
A guest whose handler starts over 20 s after its kernel has enabled the button can still miss both. The stop then fails and says so, and a second stop works.

## An ignored stop

The VM stays wanted off, since the guest may only be slow. The host presses no more until it is asked again.
A start must then call the stop off. As an ordinary new boot it would have been one more ignored shutdown, so it says that the running guest will do.

At first any power-off after the minute counted as the guest's own. A model tester then drained a guest that needed over 60 s: the move gave up, and the guest stayed off as crashed.
Nothing outside a guest tells a slow shutdown from a new one, so a power-off within 15 minutes counts as the answer to the press. A wrong guess costs one unwanted start.

## The host's shutdown

The agent's own unit cannot do it, because guests must outlive the agent's restart. A second unit stops before it.
Asking the agent would be the simplest, but operators often stop the agent and then reboot. So the command talks to QEMU itself, and leaves two empty files:
one keeps the agent from starting guests during this boot of the host, and one in each guest's folder says that its power-off was asked for.

This supersedes [the deadline of each stop](../bugs/guests/stop-cut-power-at-once.md).
