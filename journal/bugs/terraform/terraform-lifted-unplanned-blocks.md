# Terraform lifted a block that no plan had shown

Found by a model tester of the tools of 0.4.0, with real packets.

**How it showed.** With the set `own` imported, a block that was added between a plan and its apply was lifted, and no later plan showed it. A destroy did the same.

**Cause.** Updates and destroys sent `set_blocks` with the whole list.

**Fix.** They send the difference between the state and the plan: `remove_blocks` for what goes, and `add_blocks` for what is new or changed, with `shorten` only where the plan showed an earlier end. A destroy warns of what it leaves.

**Not chosen.** Reading the set and writing it back under `If-Match`: a set has no etag of its own.

**Cost.** A destroy reads the set once more.

**Test.** `TestABlockThatNoPlanShowedIsNotLifted`.
