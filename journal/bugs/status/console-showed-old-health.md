# The console showed old data as new

[Bug 69](../../bug-numbers.md). A model tester in a browser found it.

**How it showed.** After its controller was paused for 8 s, the console said "Healthy", unfaded, for a minute in which a host had died. It showed data for as long after its token was revoked.

**Cause.** A panel rested ten times as long as its last request took, and only an error faded it.

**Fix.** A panel knows when its data was asked for. Once that is 6 s ago it fades and gives its age, whether an answer is slow, the tab was hidden or the machine slept. The rest between requests is fixed, at 1 or 2 s.

**Test.** `TestASlowAnswerFadesAPanelAndDelaysNoOther`, in Chromium.

**Cost.** A dear view, such as a filter over a large tenant, and a search are asked for more often. They take their turn among the caller's reads.
