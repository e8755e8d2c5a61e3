# A prefix length could still become a description

Found by a model tester who checked the fixes made after 0.4.0, with real packets.

**How it showed.** `block replace` left one address of a network, and exited 0, for `10.64.0.0,24 bits`, `10.64.0.0;24,scanner`, and headings such as `number of bits` or `start,count`. Meanwhile `ADDRESS ; 4711`, which the manual calls a comment, was refused.

**Cause.** [The first fix](block-lists-misread.md) took any heading with "number" or "count" for a tally, and any cell with one ordinary word for a description. It took every `;` for a possible separator.

**Fix.** A heading that speaks of bits or a mask is no tally, and neither is a bare count beside the start of a network. A cell is refused if it names a length, has one between separators, or begins with one that fits its address. After an address, a space and `;`, only a length or another entry is refused.

**Cost.** With no heading, `10.64.0.0,24 failed logins` is refused too. Headings are still judged by lists of English words.

**Test.** `TestAFileIsReadWholeOrRefused`.
