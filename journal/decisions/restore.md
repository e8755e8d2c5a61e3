# Backup and restore

## The problem

A backup is always behind the hosts. After a restore they hold, and have acknowledged, versions that the cluster is about
to issue again with another meaning. They may run VMs that it has never heard of, at addresses that it thinks are free.

## Options

Both were run on one controller and five hosts: back up, make 51 more changes, kill the controller, restore at the same
address, and make a change.

| | the backup as it is | a new epoch |
| --- | --- | --- |
| hosts | refuse every update ("from 0 to 37 at head 128") and never recover | take a snapshot of the restored policy |
| first change confirmed after | 9.5 s, by fencing hosts that are alive | 5.31, 5.34 and 5.41 s |
| traffic | gone for good | in the one run that probed in time, answered 0.1 s after the start |

The first column was a one-line change to `node.Restore`, and `TestRestoreWithHostsAheadOfTheBackup` fails with it. We
expected it to confirm a revocation that no host had applied. In this run it failed safe instead, because an agent refuses
to go backwards. Had the cluster passed version 128 before the hosts returned, that check would not have helped.

A third option, skipping far ahead in versions with no epoch, makes hosts accept the restored policy. But they would accept
an old controller's again too, and two restores of one backup could collide. So the epoch is what makes it safe, and it
is random. Versions jump as well, to the time in microseconds, so that people and scripts that compare versions alone
never see one twice. That stays under 2^53, so JSON readers keep it exact.

The 5.3 s is one lease and its margin, which must pass so that no lease of the old epoch is left.

## Decisions

- **The backup holds the authority's key.** Without it, losing every controller would mean enrolling 4,000 hosts again
  while their VMs are dark. The cost is a file as secret as a controller's disk.
- **It is a zip archive.** The standard library writes one as a stream, with a checksum for each entry and a directory at
  the end, so a cut or altered file is refused with no format of our own.
- **A restore is offline, and makes one controller with a new id and a new cluster id.** The others join as usual, so
  there is no second way to form a cluster. The cluster id is in controllers' certificates, so an old controller that
  wakes up cannot finish a handshake with a new one, even at a known address.
- **It makes a new operator's token**, since whoever restores may hold none from the time of the backup.
- **The first epoch is not stored either.** It is drawn when it is proposed. Had `init` written it to the folder, a lone
  controller with a wiped disk would have begun the same epoch again at version 1.
- **`--old-cluster-is-off` is required.** Old controllers, and hosts enrolled after the backup, are things that the
  restored cluster cannot see, so no wait can cover them. Only the operator can.
- **Salvage is a backup, not a forced quorum.** When most voters are lost, letting the survivor carry on alone would keep
  the epoch while dropping versions that hosts hold. So its disk is turned into a backup and restored like any other.

## Faults found by running the guides

`make test-dist` runs the commands of the deployment and operations guides, as written, on machines made of namespaces.

- **A rolling restart lost its quorum for 0.8 s.** `status --wait` said healthy while the restarted voter was still silent,
  so the next was stopped. Only the leader knew the other controllers' state, and it learned of a restart late. `status`
  now asks every controller at the time of the call.
- **Three pings of 1,011 seemed lost in a rolling restart, and were not.** 44 further runs lost none. The script had ended
  the parent of `ping` and not `ping`, so the file grew between counting its lines and reading its highest number. It now
  ends `ping`, and names each missing number. The old fault shows on a bare loopback too: with only the parent
  ended, 9 runs of 10 seemed to lose one or two pings, and none had. The new check fails when one reply is dropped, and when the stream ends dark.
- **`status` was healthy while a new controller had yet to get its vote**, which is just when an operator would go on to
  remove an old one. A join now shows as unfinished until the joiner has its seat.
- **A healed host's VMs showed as running before their first packet could pass.** The demo failed on this in both of its
  first runs. The API took a committed join for a lease, which the filter gets one renewal later. A host now counts only
  once its filter holds the lease.
