# A cut-off controller gave every new client a date that the others refused

**Found by** a model tester of the clients. It came with the fix of forgotten keys.

**How it showed.** The first controller in a config file lost its peers, and clients still reached it. Some 700,000 keyed writes later, every write of the CLI for a busy tenant failed with `outdated`, revocations too, for as long as the cut lasted.

**Cause.** A replica gave its 428, and the date in it, from its own state. The client sent that date back, got no answer, and so had to keep it. The working controllers had forgotten the keys of that time.

**Fix.** A 428 comes only after a linearizable read, so a controller with no quorum answers 503. The client takes no date from a 503, which two cut-off controllers of five would otherwise have turned into the same failure.

**Tests.** `TestALaggingReplicaGivesNoOldDate` in `api`, and `TestAControllerWithNoQuorumGivesNoDate` in `client`.

**Cost.** A client's first write, and its first after 10 idle seconds, waits for one more round trip between controllers.
