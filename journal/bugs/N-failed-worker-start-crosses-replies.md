# A failed start of a worker sent one client's reply to another

Found by the tester of the core, a model.

**How it showed.** A node had about six free descriptors while audits made it start workers. An event dated tomorrow got another sender's `accepted`, and a post of events got a tenant's totals.

**Cause.** In OpenJDK 17.0.15, `forkAndExec` in `ProcessImpl_md.c` always ends by closing `c->childenv[0]` and `[1]`. `c` comes from `malloc`, and they are set only once every pipe has been made. So if `pipe` or an allocation fails, it closes two arbitrary numbers, mostly 0. The first failure closed standard input, a socket got that number, and the next failure closed it under its owner, who then wrote to the next connection. Later failures, such as a missing program, are harmless.

**Fix.** A node starts workers and `timedatectl` through `ChildProcesses`, one at a time. With under 32 free descriptors the start fails without calling the JDK, and is tried again like any other. If the JDK still fails for lack of descriptors or native memory, the node halts with status 70.

**Ways not taken.** Opening 64 files as a probe would take the last descriptors from a log. Holding descriptor 0 open does not keep the JDK from closing it.

**Cost.** No worker starts with under 32 free descriptors. A node exits if they all go between the count and the start, and its other threads run until the halt, which waits up to 20 ms for its log line.

**Not covered.** RocksDB may start a shell once as it loads, before the node listens. The command line's own starts are in processes that answer no clients.

**Test.** `ChildProcessesTest`, which starves a real JVM. Without the fix, both cases find its standard input closed.
