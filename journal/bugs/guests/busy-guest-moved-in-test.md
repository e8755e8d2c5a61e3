# The test's busy guest was moved after all

Found twice by `TestAGuestThatIsTooBusyToMoveRunsOn`, each time on crowded cores.

**How it showed.** The move that should have failed succeeded. No promise was broken.

**A first guess.** The guest rewrote 1 MB, and the link carries 0.75 MB in the longest last copy, so one short wait for a core was enough. We raised that to 4 MB, and the test failed again.

**Cause.** The rate was too low as well. An emulated `dd` copies 80 MB a second, and QEMU slows the guest to a tenth. That is only twice the link's 3.75 MB. A guest under the link's rate leaves less for each pass, whatever it would write in the end.
With a link of 100 Mbit/s, which stands for a machine a third as fast, the passes fell from 5.8 to 4.6, 3.3 and 2.1 MB, and the guest moved.

**Fix.** The guest runs a loop of six instructions that writes one byte to each of 1,500 pages. With 1,000 pages and that faster link, it left about 4.5 MB for each of its twenty last passes. The test asserts all that it did before.
A loop in `awk` did not work, since its numbers did not lie a page apart.

**What is left.** A guest that gets no core at all for a whole pass, about 1.7 s, would still be moved.
