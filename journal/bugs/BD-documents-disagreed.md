# The documents of 0.5.0 disagreed

**Found by** a model that listed every promise of 0.5.0.

**Cause.** A promise was stated in the help, the manual and the changelog, and a limit was then added to only one of them.

**Fix.** Where it could, the product now keeps the stronger promise.

| Promise | Outcome |
| --- | --- |
| A sealed reply never changes | Its numbers never do. It can be marked incomplete, since hiding a caught job would harm users. |
| Levels last through restores; an archive restores every invoice; only `--recompute` reprices | Kept, by the fixes of B61, K65, K66 and K29. Their files have what is left. |
| `--found` is safe at every start | Kept, by B2's fix. |
| `restate --tenant` holds up nobody else | Kept, by the fixes of K71 and K74. |
| No recomputed window seals half done | After `waive` it is marked incomplete (K27). |
| A resend counts once within `--remember` | Kept after `reopen` (B18), and marked after `restore --remember` (K16). |
| Log time never runs ahead | Clocks that nothing vouches for are believed only up to the lateness (K28). To the nodes, fast clocks and a reboot look the same. |
| More nodes make room for identities | **Open** (K47). Logs stop splitting at 44% of the limit. |
| A stuck version holds up nobody else | Not kept: its rows must wait somewhere. The manual says so. |
| Replicas go to different zones | The manual now says what Kubernetes needs for that. |
| The guard's reach, the clocks' gaps, what a recompute or a restored cluster can read, who bills a backfill, `--at`, `UNKNOWN`, exit 1, `--json`, `--abandon` and `up`'s ports | The help, the manual and the Javadoc now give the same limits. |
| HTTP senders need no change for 0.5 | The changelog names the two conditions. |
| `data` may be 32 levels deep | The manual says 31. The decoder's limit is 32 in 0.4 and now, and the two were not compared by a run. |

The limits of `usage` and `audit` are in the OpenAPI file. Clusters of over 200 machines remain unmeasured.

**Test.** Each fix has its own. No test reads the prose.
