# A search of the log of ports

`owner` with no port could pass its 8 s. The plan was a cursor, with which the client would go on. A benchmark of the largest log, 1 GiB, showed the cause instead: each record was compared with all 500 flows of the answer.
Comparing it only with its own VM's 20 took the search from 17.0 s to 4.5 s, in single runs on two busy cores with the files in the page cache. No cursor was built. A disk that cannot read the log in the time gives a gap, which is a true answer, and the next search finds the files cached.
