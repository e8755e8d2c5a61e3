# The serial console

## The problem

A tenant could read the console's log, but not type. A session must never stall its guest, must end with its token, and must be in the trail.
The log also grew without bound while no agent ran, since only the agent trimmed it.

## How bytes reach QEMU

The options that lost were judged on paper, and not built.

| option | verdict |
| --- | --- |
| A socket chardev with `logfile` | QEMU holds the UART while its client does not read, so a frozen agent would stall the guest. The socket also ends with each reboot. |
| A ring buffer, read over QMP | It is bounded, but has no input, and its last words die with QEMU. |
| **Output stays in the log, which a viewer follows; input is a named pipe** | Nothing that a viewer does reaches the output. A session lasts through reboots, and so shows the boot loader. The price is a look at the file every 15 ms. |

Input goes 4 KiB at a time, and is acknowledged once the pipe is empty. So a session's end can take back all that the port does not have, and `vm console` knows when piped input has arrived.

## The log's bound

| option | verdict |
| --- | --- |
| `RLIMIT_FSIZE` | It also binds the disk. |
| A pipe that the agent drains | A full one stalls the guest. |
| A sealed memfd that the agent drains | It keeps the oldest output and drops the newest. |
| A process that output passes through | Output is lost if it dies, and the guest stalls if it is stopped. |
| **A process beside each QEMU that only punches holes** | Nothing depends on it. It has 2.8 MB of its own memory. The agent still trims too, for guests of earlier releases. |

## Ending with the token

A controller that is cut off hears of no revocation. The first design renewed a lease of 3 s in the background, and ended the session when that lapsed.
That passed bytes for 3 s in a cut, and would have ended the sessions of a controller that was only slow. Now the lease is 1 s, and the next byte itself asks the quorum. That is stricter, and has one goroutine fewer.

The VM's record names its session. So an end that is sent twice is logged once, a controller that has died logs its sessions' ends when it starts again, and the log's order decides between two viewers.
The later viewer wins, because a refusal would lock the owner out behind a laptop that has gone to sleep.

A browser sends its token as a subprotocol. A ticket in the URL would need state that all controllers share, and a token in the first message would let strangers hold WebSockets.

## What it turned up

The first test that shut a guest down after a live move logged "QEMU ended unexpectedly". The kernel's log had 19 segfaults of QEMU at one address, the start of `timer_del`, most of them from earlier runs.
The target set `announce-rounds` to 0, and the next reset of the network card then crashed. No test had failed, since a QEMU that dies while it is being stopped counts as stopped.
`rmmod virtio_net` after a move showed it at once. With one round it is gone.
