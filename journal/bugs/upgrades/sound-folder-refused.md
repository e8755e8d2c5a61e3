# The upgrade refused a folder whose state was sound

Caused by [the second replay](upgrade-brought-revoked-rule-back.md), and found by a model tester as `refused-start-refuses-sound-folder`. No release had it.

**How it showed, and its cause.** A start was refused for a maintenance, and accepted after it. A restart carried out the first one, to the same effect. The check doubted every such refusal.

**Fix.** It doubts one only if the tenant's records differ between the two replays at the restart, their versions aside. Etags may still differ, so a later change that only the recalled state accepts is doubted too.

**Test.** `TestAFolderOpensIfItsRefusedStartWasLaterAccepted`.
