# The upgrade's check passed a host that would take no new VM

Found by upgrading real clusters of 0.5.0 under faults.

| how it showed | cause | fix |
| --- | --- | --- |
| On a host whose store refuses `O_DIRECT`, `status` failed for good after the upgrade, and the host took no new VM. `upgrade-check` promises to name such things. | Only the new agent tried the flag. | The check tries it too, on any file of the store. |
| With another program in the bridge's place, a controller ended with "palisade: EOF", or with no words at all. | Exit code 1 was taken to come with a reason, and the decoder's error was passed on bare. | Both name the program. |
| 0.5.0 crashed on a log that the bridges had ended, after one voter's full disk had stopped the upgrade. | That is by design, but the guide did not say from when there is no way back. | It does. The new release finished that upgrade once there was room. |
| `stop-guests` under an agent of 0.2.3 or 0.3.0 left the guest `crashed`, also after a reboot and the upgrade. | Agents before 0.4.0 know of no host's shutdown. | The guide says not to run it there. Their units never start `palisade-guests`, so a real shutdown does not run it. |

**What held.** Rules, blocks and tokens kept their ends, also those that ended while the API was down. A renewal yielded to a stop and to a move, and finished after a full store, a store that was frozen for 100 s, and a QEMU that could not start.
A guest of 3 CPUs and 2 GiB took 9 s to renew. At 50 pings a second, one renewal lost two. A move and a snapshot that were under way failed, and their guests ran on.

**Left.** `upgrade.sh` allows each flow one interruption, so it would not notice a renewal that lost all the packets of one pause. No other test counts them.

**Tests.** `TestTheUpgradeCheckNamesAStoreThatLacksDirectIO` and `TestAnUpgradeWithNoProperBridgeNamesTheProgramAndChangesNothing`.
