# Old data crosses a bridge

This supersedes what [One way to upgrade](one-way-to-upgrade.md) says of old logs and formats. The operator's step, and the hold, stay as that page has them.

## The problem

Release 0.5.0 replayed the commands of four earlier releases under their own rules. That took 72 named rules, tested at 143 places, four snapshot formats that were still written, and a repair for 0.4.0 that every live command passed through.
Its fingerprints hashed Go's field names: renaming one field made 514 of 517 recorded snapshots fail their check. Most fixes of 0.6 change a rule, and the state is to be cut into packages and laid out anew. None of that could be done under those terms.

## Options

| option | verdict |
| --- | --- |
| Go on gating each change | Rejected, for the reasons above. |
| Make operators upgrade to 0.5.0 first, and take a snapshot | Rejected. 0.5.0 cannot end its log, so voters' tails would still differ, and old backups would be left behind. |
| Link a frozen copy of the old state into the program | Rejected. It is 22,000 lines in the tree, with the packages that they import. |
| A second program: 0.5.0 and an overlay, built from the history | Chosen. The overlay has about 1,000 lines outside its tests, and the patches touch 0.5.0's own files at about 15 places beside the purger's fix. The package grows from 18 to 27 MB. |

## What the bridge hands over

The first plan was an ordinary snapshot of format 6, with the importer reading that. The importer would then have needed frozen copies of the packers, of the ops' encoding and of the receipts' layout.
So the bridge, which has all that code, writes the snapshot, loads it, checks its fingerprints, and hands over its contents as plain CBOR. For 600,000 VMs that is 226 MB, against the snapshot's 191 MB.

The digest goes by the fields' names and the values in memory, and the encoding goes by their keys. The bridge takes it over its own types, and the importer over the frozen ones. So a match shows that neither the encoding nor a frozen type has lost a field. It would have caught 0.4.0's two fields with one key.

From frozen to live types there were three ways:

| way | verdict |
| --- | --- |
| Assign some 450 fields by hand | A forgotten field is lost in silence, and every rename edits the importer. |
| Decode the old CBOR into the live types | It fails only for a value that happens to be set, and breaks on any new field of an array. |
| Copy by field numbers, after checking the two types against each other | Chosen. A field with no home fails a test at once, whatever the data. |

Before any conversion was written, all 514 recorded snapshots of format 6 came out of the importer equal to what 0.5.0 had saved, field by field, but for the hashes.
That comparison found one mistake: the closing command had a date and no steady stamp, and moved the rests of addresses. It now leaves the rests alone.

## Ending the log

The leader logs one command that raises the revision and closes the log. Later entries change nothing, so voters whose tails differ need no care beyond Raft's own.
Old releases cannot decode that command. A harmless command was considered, so that an operator could go back. But a cluster that went back and then upgraded again would have been cut at the first close, and lost all that followed.

The hard part is the last step. A voter that has finished leaves for 0.6, and a slower one then has no quorum on the bridge, while the first waits for it in 0.6.

| idea | what became of it |
| --- | --- |
| Log each voter's digest | The same race returns for the last commit. |
| A bridge that meets any controller of 0.6 gives up its log | Wrong. One that merely joined with the new program, or lost its disk, has imported nothing, and the others would discard the only state. The evidence is now a committed entry in the new log. Whether a folder has crossed is kept in its settings, outside `data/`. |
| Such a bridge always starts empty and fetches | Safe, but the first voter to finish would often hold the only imported copy. |
| A voter writes its handover before it announces the digest, and a controller of 0.6 says which digest it imported | Chosen. Whoever finishes has heard every voter, so every voter has its own handover on disk. Only a controller whose digest is another, or that has none, starts empty. |

This replaces the roll call by which 0.5.0 compared its voters after an upgrade, and it covers more: windows and receipts too.

Killing a controller at 13 points, alone and among three, found one fault: `salvage` failed between the two renames that set the old log aside. It now finishes the import first.

## Backups

Raising an old state takes a version, and the lost cluster may have given that number to another change. Marking it as doubted would have made hosts withhold VMs for no reason.
So the bridge converts the records at the next version and gives the number back. The restore then takes it, exactly as when 0.5.0 did both in one command. The trail lacks the few entries that the conversion itself would have left.

## Cost

For 20,000 hosts, 100,000 tenants and 600,000 VMs, the bridge took 29 s and 4.3 GB to load and hand over. The import took 25 s and 3.1 GB, half of it to decode and verify, and the new snapshot 4 s. That is one run, on a machine with three times as many busy threads as cores.
Traffic flows on the witnesses' word meanwhile, and the API is down. Streaming the handover would cut the memory, but conversions want to see all records at once.

## Deleting the old rules

Every imported state is at 0.5.0's revision, where all the rules hold, so each gate was a constant. A throwaway program replaced the gates with `true` and folded the conditions, and the result was read line by line.
The linter then found the functions that nothing called. It cannot find a field that is written and never read, of which there were two.
Two more gates had no name in the table of rules: a flag that held a change to the quota of text, and a revocation that did not say what becomes of the token's children. The API always set both.

To show that nothing changed, the logs of the state's tests and 24 random histories, about 89,000 commands, were replayed before and after each step. Each result, refusal, running hash and host's orders were compared, and the final fingerprints.
So were the fingerprints of 786 imported states of old releases, before and after their first command. Only the logs that begin under an old revision differed.
The first comparison was void for the random histories, since those fill commands by reflection and had set the fields that were being deleted. They were drawn again without them.

What stays is the handling of values that imported data can still hold: a token with no known maker, a host inside a pool, a VM with no serial, a receipt with the older digest, and zero dates. Their tests now make such a value directly.
The tests of the old migrations run in the bridge's own tree, with `make test-bridge`.
