# A redelivered event that comes back too late

The Kafka source commits an offset after its verdicts, and relies on the cluster's de-duplication for whatever a crash
makes it read twice. That fails to tell the whole story in one case, found by reasoning about the identity horizon. A source
sends an event, the cluster accepts it, and the source dies before it commits. If nothing takes over for longer than
`lateness`, the cluster has forgotten the identity, and answers `too_late`. The total is right, but the dead letter says
"refused" of an event that counted. An operator who bills dead letters by hand would charge it twice.

| option | why not |
| --- | --- |
| Say in the manual that any `too_late` letter may have counted | After a long outage that puts millions of letters in doubt, for the sake of a second's worth. |
| Flag everything that was in the topic when the partition was assigned | The same: the backlog of the outage is exactly what is refused. |
| Store offsets in the cluster, with the events | One Kafka partition feeds many of ours, so no one log record could hold its offset. |
| **Claim records before sending them** | Chosen. |

The source already commits offsets, and a commit has a metadata field. So each commit also names the offset up to which
the source is about to send, and nothing is sent until that commit has returned. A successor flags a `too_late` letter
only if its offset is below the claim that it inherited. The doubt shrinks to what was in flight. A source that has been
thrown out of its group cannot commit, so it also stops sending.

The price is one synchronous commit for each poll, of up to 20,000 records. The other options were not built.

It cannot see an event that its producer wrote to the topic twice, more than `lateness` apart, or records that an operator
has read again by resetting the group's offsets.

## The claims are gone

They lasted one release. In a trial the source stayed down past `lateness` with 30,000 events, and left 1,360 letters in
doubt, of which 1,000 had counted: a small doubt still makes exact billing impossible. The cluster now looks identities up
on disk, and says itself when it cannot know. That also covers the two cases above, so the source only copies the flag, and
no longer commits before it sends.

## Three more ways to lose the place

| fault | cause | options | chosen |
| --- | --- | --- | --- |
| `auto.offset.reset=latest` and a restart counted 60 of 110 | The consumer applies the policy to any partition without an offset, and a quiet one never got any. | Commit positions on assignment: still skips a partition that is added later. | The consumer never resets. The policy is applied once for each topic, by an admin call that Kafka refuses while the group has members, so two new copies cannot move each other. |
| Losing 5 records made the source read 1,000 again | `LogTruncationException` is an `OffsetOutOfRangeException`, and was handled as retention. | Seek to the end: loses records written over the truncated ones. | Seek to the divergence that Kafka reports. Without one, read all again, which is now only slow. |
| A compressed backlog of 20 KB events exhausted the heap | Fetch limits count compressed bytes, and `max.poll.records` counts records: 20,000 of them are 400 MB. | A low `max.poll.records` must suit 1 MB records, and would cost a poll for every few small ones. Seeking back throws the fetch away. Neither was built. | The deserializer throws once a poll holds enough. The consumer then returns what it has and keeps its place. `KafkaRecoveryTest` reads 400 MB with a heap of 128 MB. |

The last limit does not see records without a value, since Kafka calls no deserializer for them. [Their number is bounded instead](bugs/K21-kafka-records-without-value.md).
