# A live move left a guest running on both hosts

Found by a model tester of the disk store.

**How it showed.** A copy of the source's store was mounted over it, and a guest was moved live. Both hosts ran it until the controller, which had died meanwhile, was back.

**Cause.** The source wrote its verdict by path, and so into the copy. It read it through the descriptor of the real folder, found none, and resumed the guest.

**Fix.** The verdict is written through that descriptor too. And [such a store is now refused](copy-in-running-guests-place.md), so no move begins from it. Neither costs anything.

**Tests.** `TestAGuestWhoseStoreIsHiddenFindsItsOwnVerdict` and `TestACopyThatIsMountedOverAStoreIsNeitherMovedNorBooted`.
