# `late bill` called a whole list incomplete

**Found by** a tester of the fixes, a model.

**How it showed.** With one node down, `late bill` exited 3 for as long as it stayed down, once another node had been restarted on its own sound disk. It had billed every event.

**Cause.** A node that had started counted its list as incomplete until it had heard from every peer, since its disk might be new or old. With the dead node, two lists then counted as missing. The rule came with the fix of family 10.

**Fix.** A node notes whose lists it has copied, and how many writes its store has had, beside its replicas' promises in `/dev/shm`. The next process trusts that if the store has as many writes,
and one of its gates has opened on proof, which shows that no other machine has held its name.

**An idea that was dropped** was a mark in the data folder. An old disk would bring its own.

**Cost.** None. After a reboot nothing can prove the disk, so the command still exits 3 while another node is down.

**Test.** In `RefusalsTest`, `aRestartedNodeStillStandsInForOneThatIsDown`, and the two tests after it, in which it must not.
