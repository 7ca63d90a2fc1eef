# Piecing a log together

**Problem.** A start cuts a log at its first damage, and a leader fills it. If every whole log is damaged somewhere, [nobody can lead](bugs/B86-two-bad-bits-lose-a-log.md), though each entry has a sound copy.

| Option | Against |
| --- | --- |
| Mend from peers before the cut | A start would wait for its peers, and logs that 0.5.0 has cut stay lost. |
| Keep a log with holes, and recover them by consensus | Ratis knows no holes. |
| Only scrub | It makes the case rarer, and does nothing beside a replica that is behind. |
| **Cut as before. After 5 s without a leader, extend the log from all disks' files** | The replica reopens once more. |

Each replica lists the stretches that its files held, by term, also in `set-aside`. A reader finds sound entries behind damage by trying each offset. One leader wrote all entries of a term, so any copies fit
together. Two terms are joined only where one disk has them side by side, and no file of that disk disagrees. The best log that can be reached is fetched, as far as the first entry with no sound copy.

Nothing is cut or acknowledged, and the result is a prefix of some leader's log. So the gate and Raft's votes decide as before. A replica that is closed for lack of room can serve its files too.

**What is left.** A replica that has set files aside [tries before its gate opens](bugs/BN-cut-logs-elect-before-they-are-pieced.md). If an entry has no sound copy, only a commit mark shows the loss. That lags by a second, or by half a minute before a power cut.
