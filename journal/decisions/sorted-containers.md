# A small tree of our own beneath the sorted containers

Once `state` and `api` were cut into some twenty packages, each took 15 to 26 s of CPU to compile, however few lines it had. Compilers took 60% of a development machine.

`go tool nm` showed why. Go compiles every method of an instantiated generic type again in each package that can see the type, even through a private field.
`store.View` reached 34 instances of tidwall/btree, and so `api/vms` held 9,958 functions, of which about 4,900 were that library's.

| option | result |
| --- | --- |
| A larger heap for the compiler | 26 s became 19. |
| One library tree of boxed items | Not built. It costs an object for each item, and the state is being rid of objects. |
| Writes as functions, and reads through an interface | Not built. It changes every call, and each loop's body would escape to the heap. |
| **A B+tree of nine methods, whose smallest form is the plain list that `Sorted` already had** | 6,060 functions, and 19 s became 7. |

It has a price. In `BenchmarkSorted`, with 100,000 keys and a new generation after every tenth write, a write copies 1,957 bytes in 8 objects, against 1,391 in 11. It took about a quarter longer on a busy machine, and a read about as long.
Runs of 24 items copied 2,328 bytes, so they hold 16. The containers that every change writes are moving to pages, which leaves this tree the colder ones.
