# One loop for an entry

## The problem

Three logs write over 300 entries a second at any load, at 3.7 ms of CPU each, so a cluster uses 1.4 cores before it has done anything for an event. The target was 0.6.
A prototype with one loop and one disk thread on each node was far cheaper, so the suspect was the chain of threads that an entry crosses.
