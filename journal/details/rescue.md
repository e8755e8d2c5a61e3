# The serial console and rescue: details

These points are too fine for [the manual's page](../../docs/tenants/rescue.md).

## How a console session ends

| if | the session |
| --- | --- |
| A second viewer comes. | Ends, and the new one has the console. |
| The guest reboots, is resized, or enters or leaves a rescue. | Goes on, and shows the firmware and the boot loader. |
| The VM stops, crashes or fails, or it or its tenant is deleted. | Ends. |
| The token is revoked or expires, or the VM leaves the token's groups. | Ends within a second. No byte passes once its controller knows. |
| The tenant is [suspended](../../docs/tenants/quarantine.md#suspension). | Ends in the same way, unless it is an operator's. |
| Its controller reaches no quorum. | Passes nothing after a second, and ends 2 s later, since the token may have been revoked. The trail gets the end once that controller is back. |
| Its controller dies, hangs or is out of reach. | Ends, within 45 s. The trail says so when that controller starts again, or when the VM gets another session. |
| The VM is moved, or its host's agent restarts or loses its lease. | Ends. Open it again: after a live move or a restart you are still logged in. |
| The viewer reads too slowly. | Skips output once it is 256 KiB behind, and says how much. The guest never waits. A viewer that takes nothing for a minute is dropped. |
| The guest takes no input for 30 s. | Ends. Input that the guest has not taken is discarded with its session. |

## Rescue

Once the guest is off, `vm rescue` boots a new *rescue disk* over the image, also if the VM was stopped.
The rescue system has the VM's address, groups and SSH keys, and any keys that you add. It does not get the VM's user data, which might set its disks up anew. `--user-data` gives it its own, such as a password for the console.

Until `vm unrescue`, every start and reboot is of the rescue disk, and an image that does not boot leaves the guest in its firmware. To try another image, run `vm rescue` again, which replaces the rescue disk.
`vm unrescue` deletes the rescue disk and restarts the VM. A VM that is stopped, or has powered itself off, stays off.

The VM's own disk is therefore plugged in only when the rescue system asks for its address by DHCP. `vm show` says so while it waits.
