# Fixes had left some tests narrower than before

Found by a model's second reading of the tests that fixes had changed. None of the stricter tests showed a fault of the product.

| test | what it had lost | fix |
| --- | --- | --- |
| The state's fixture | Its commands had no steady clock's name, as those of 0.4.0 have none. So all but four tests of rests took a path that no leader takes today. | The fixture stamps every command. The recorded logs of old releases still take the old path. |
| The repository's tests that are their own worker | No test had a real worker hang or die. | `worker_test.go` stops one with a write under way, and kills another. |
| `TestNoCopyOfARunningGuestsDiskPassesForIt` and `TestACopyIsSeenWithNoAgent` | Their guests had become ones that always write. | They run with an idle guest too. |
| Two tests of restored disks | They no longer checked that a host is told of an heir, or of an accepted store. | `fleet_disk_told_test.go` checks both. |
| `TestRenamedBlocksStayIfTheirNewListIsRefused` | It checked one block, and no longer that nothing else had changed. | It checks all blocks after each apply. Going back to the old configuration is the open `terraform-leaves-next-blocks`. |

[The simulation's check of sheds](simulation-missed-what-hosts-said.md) and [the mutants of names](mutant-of-names-survived.md) have pages of their own.
