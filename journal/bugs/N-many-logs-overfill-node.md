# Many logs ran a node out of memory

**Found by** the second tester of the core, a model.

**How it showed.** With 200 logs and heaps of 512 MiB, one node's death ran a second out of memory, under one sender that waited for each reply.

**Cause.** Each leader kept its buffers at the size of its largest batch, and its last run. Each router kept spare chunks for every log. No share of the heap counted either.

**Fix.** At a tick, a leader lets go of buffers that are eight times as large as anything since the last tick. A router drops spare chunks that are a second old. So both follow the last seconds' traffic, whatever the number of logs.

**An idea that was dropped** was a new writer for a quiet log. It would have defined every name again, and a tenant's long names count against a limit.

**Cost.** A log whose traffic comes in bursts, over a second apart, grows its buffers again for each. Steady traffic pays two comparisons for each run. Neither was measured.

**Test.** `AdmissionTest.aLogThatHasGoneQuietLetsGoOfItsLastRunAndStillWritesWhatFollowersRead` and `EventRouterTest.aLogThatHasGoneQuietKeepsNoMemoryWhileOthersAreBusy`.
