# The operator's names failed beyond 50 new ones a second

Found by a model tester who checked the fixes made after 0.4.0, with real packets.

**How it showed.** Of 2,400 names beneath `s3.corp.internal`, asked at 200 a second on a healthy cluster, 800 gave `SERVFAIL`. No release had this.

**Cause.** Since [an earlier fix](vms-name-went-upstream.md), each dotted name needed a controller's word that it is no VM's, and those questions are limited.

**Fix.** An answer also says whether any VM is named at or beneath the name's last two labels, its stem. If none is, the host keeps that one fact for all such names. The op that ended each name's fact ends this one too.

**Not chosen.** A second question for the stem would halve the rate for names with distinct stems. An entry for each name would push the tenant's own names out of the cache.

**Cost.** Names with distinct stems are still limited. The fix caused [another bug](stem-name-failed-in-outage.md), whose own fix replaced this one.

**Test.** `TestOneAnswerServesAllOfAStemThatNoVMHas`.
