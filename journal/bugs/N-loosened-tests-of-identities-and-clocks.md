# Three tests of identities and clocks had been loosened

**Found by** a review of the tests' history, by a model.

| Test | How it had been loosened | Now |
| --- | --- | --- |
| `chaos`'s `VerdictCheck` | It excused a second acceptance if the cluster's own `remembered_since` did. | Any second acceptance fails the run. Beside a load that outruns the [sweeps](../new-time.md), it reports the double counts that really happen. |
| `DiskIdentityStoreTest` | A store whose disk refuses had to stop within 10 million identities, not 5. | 5 million again. Larger segments had raised the limit for a slow disk and a refusing one alike; the latter's is 3 million again. |
| The simulator's `ClockFaults` | The operator confirmed the time if *any* machine had restarted, which hid whether one witness is enough. | Only while none can vouch. The first test knew only restarts of all at once, and missed those that come one by one. |
