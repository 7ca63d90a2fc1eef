# Tests of 00a33b22, c2f36f11, ef636df3, 79baaf64 and fcce1a60, at 79baaf64

## 1. W: a sink that is paused in its first page still undoes a rewind (the same bug by another road)
P133, P134. `--window` is narrowed and set back during the pause. The pruned windows are never copied again, `sink --once` exits 0, and `missed` is empty.
**Cause.** `Schema.advance` asks for `position >= from`. A first page has `from` 0, which is also what a rewind stores. Every change of `--window` begins such a page.
**Lead.** Count the rewinds in `feed`, and require that count in `advance` and `requireOwned`.
`sink_on_first_page_undoes_rewind.py`: `expected: 1000, as export gives; got: 0`.

## 2. W: a backfill that ties with a late start ends the level (00a33b22; rare)
P33, "the smallest wins a tie". A late start from before the patch bills 8. A backfill says 4 of the same instant, and the machine bills 0 from then on.
**Cause.** `KeyWalk.precedesItsMeter` looks only at the winner. **Lead.** Ask whether all standing steps of that time are backfills.
`backfill_ties_with_late_start.py`: `expected: [32, 16]; got: [32, 0]`.
