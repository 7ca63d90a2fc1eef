#!/usr/bin/env python3
"""Makes each known mistake in a scratch copy of the source, and shows that a test catches it.

mistakes.json names that test: a method, or else one of SimulatorTest's seeds. If it passes, another is searched for.
The exit status is 1 if a mistake survives, or no longer fits the source.
"""
import argparse
import functools
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TESTS = ROOT / "simulator/mistakes.json"
MODULES = ("core", "storage", "server", "simulator", "connectors")
SHORT_LIVED = ("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
# These fail by chance too: from a run that has shifted, or a snapshot with another form.
NEVER_NAMED = ("SimulatorTest", "LedgerHistoryTest", "ApplyFuzzTest", "DiscountStoriesTest", "MalformedSnapshotTest")

# An edit is (class, old text, new text). Spacing in the old text does not matter.
NOTE_FIRST_COMMITS = [
    ("LaneCursors", "private long busyUntilS;", "private long busyUntilS; private long begun;"),
    ("LaneCursors", "if (chunk.last()) {", "if (chunk.last()) { begun |= 1 << chunk.partition(); lowestS = -1;"),
    ("LaneCursors", "out.putVarint(busyUntilS);", "out.putVarint(busyUntilS).putVarint(begun);"),
    ("LaneCursors", "lane.busyUntilS = in.getVarint();", "lane.busyUntilS = in.getVarint(); lane.begun = in.getVarint();"),
]
RELEASE_PARKED = "parked.release(tickS, run -> listener.events(BlockReader.alone(run.events()), true));"
REVEAL = "each.reveal(seals ? Long.MAX_VALUE : committedS)"
STEP_IS_CURRENT = "step.revision() == state.config.revision()"

MISTAKES = {
    "`duplicate` is answered before the original is valid": [
        ("partition/Draft", "waiting.add(new Waiting(verdicts, nowMs, reply));",
         "if (java.util.stream.IntStream.range(0, verdicts.codes().length).allMatch(i -> verdicts.codes()[i] == 2))"
         " reply.accept(verdicts); else waiting.add(new Waiting(verdicts, nowMs, reply));"),
    ],
    "a batch is confirmed once it is on disk, though void": [
        ("PartitionLeader", "} else { startOver(); } } }", "} else { inFlight.forEach(Draft::confirm); startOver(); } } }"),
    ],
    "the ledger applies a commit before it has the epoch": [
        ("LedgerState", "|| chunk.toS() > timeS()", ""),
        ("LedgerLeader", "request.offer.neededS() <= sentS &&", ""),
    ],
    "a restarted worker misses parked events": [
        ("Computation", "new LogReader(settings, from)",
         "new LogReader(settings, new Checkpoint(from.index(), from.barrier(), from.nextBatch(), from.timeS(),"
         " from.served(), from.routing(), java.util.List.of()))"),
    ],
    "parked events are released after their tick": [
        ("LogReader", RELEASE_PARKED, ""),
        ("LogReader", "timeS = tickS;", "timeS = tickS; " + RELEASE_PARKED),
    ],
    "a new version's cursor starts at its first commit": NOTE_FIRST_COMMITS + [
        ("LaneCursors", "return chunk.fromS() == cursorS",
         "return chunk.fromS() == cursorS || ((begun >> chunk.partition() & 1) == 0 && chunk.fromS() > cursorS)"),
    ],
    "`as_of` leaves out cursors that have had no commit": NOTE_FIRST_COMMITS + [
        ("LaneCursors", "Arrays.stream(cursorsS).min()",
         "java.util.stream.IntStream.range(0, cursorsS.length).filter(p -> begun == 0 || (begun >> p & 1) != 0)"
         ".mapToLong(p -> cursorsS[p]).min()"),
    ],
    "an identity is forgotten at exactly `time + lateness`": [
        ("PartitionState", "settings.latenessS() + 1", "settings.latenessS() - 2"),
    ],
    "a voucher counts though its log has forgotten identities since": [
        ("Vouchers", "clear.beforeS >= Math.max(own.rememberedSinceS(), formerlySinceS)", "clear.beforeS >= formerlySinceS"),
    ],
    "a voucher counts though a former log has forgotten identities since": [
        ("Vouchers", "Math.max(own.rememberedSinceS(), formerlySinceS)", "own.rememberedSinceS()"),
    ],
    "a listed event needs no voucher while only earlier times are forgotten": [
        ("Admission", "intake.isOfLateList() && clusterVersion >= ClusterVersion.THIRD", "false"),
    ],
    "a listed event is not struck off when a copy counts": [
        ("LateSweep", "settlements.add(Refusal.settled(atS, keyInList.apply(event.late())));", ""),
    ],
    "the late list is never checked again": [
        ("LateSweep", "return done.hasNews", "return false"),
    ],
    "an old backfill is sought only in its present log": [
        ("HistorySearches", "FormerHomes.andPresent(log, run, routing, settings).stream().toArray()", "new int[] {log}"),
    ],
    "a search for an old backfill passes over backfills": [
        ("IdentitySearch", "if (loggedS >= fromS) {", "if (loggedS >= fromS && !backfilled) {"),
    ],
    "a search for an old backfill passes over renewals": [
        ("IdentitySearch", "seen.setTo(batch.renewed());", ""),
    ],
    "a slow candidate keeps its windows after the guard's rollback": [
        ("PlanDriver", "if (!verdict.holdsWindows()) {", "if (true) {"),
    ],
    "a ramp ships the code that a repair gave its candidate": [
        ("control/RampRules", "Refusal.ifAny(objectionToBorrowed(state, asked.version()));", ""),
    ],
    "`too_late` never says that it may have counted": [
        ("Admission", "doubtful ? judgeForgotten(i) : verdict.code()", "verdict.code()"),
    ],
    "a run is judged without waiting for the disk": [
        ("Admission", "if (search != null) {", "if (false) {"),
    ],
    "the identity store takes a new leader's screen for complete": [
        ("Finder", "if (!screens.isComplete()) {", "if (false) {"),
    ],
    "ticks are applied out of order, in control": [
        ("Timeline", "if (tickS <= timeS())", "if (tickS == timeS())"),
    ],
    "ticks are applied out of order, in a partition": [
        ("LogReader", "|| batch.number() != nextBatch", ""),
        ("LogReader", "advance.afterS() != timeS", "false"),
    ],
    "ticks are applied out of order, in the ledger": [
        ("LedgerState", "if (tickS > timeS())", "if (true)"),
    ],
    "a ramp step lands after `pause`": [
        ("Rules", STEP_IS_CURRENT,
         f"({STEP_IS_CURRENT} || (step.revision() + 1 == state.config.revision() && state.config.livePlan() != null"
         " && state.config.livePlan().paused()))"),
    ],
    "a ramp step undoes a rollback": [
        ("Rules", STEP_IS_CURRENT,
         f"({STEP_IS_CURRENT} || (step.revision() + 1 == state.config.revision() && state.config.ramp().undone()))"),
        ("RampRules", "change.buckets()); return; } Ramp ramp = planned();",
         "change.buckets()); return; } Ramp ramp = state.config.ramp();"),
    ],
    "a rollback is acknowledged before it is known to be valid": [
        ("Decider", "sent = next;", "sent = next; TOLD.set(ControlState.restore(state.settings, state.snapshot()));"
         " changes.forEach(TOLD.get()::apply);"),
        ("Decider", "private boolean caughtUp;", "private boolean caughtUp; static final ThreadLocal<ControlState> TOLD = new ThreadLocal<>();"),
        ("CommandDesk", "propose.accept(command.request);",
         "Decider.TOLD.remove(); propose.accept(command.request); if (command.request.command() instanceof Command.Rollback"
         " && Decider.TOLD.get() != null && Decider.TOLD.get().answer(command.request.id()) != null) {"
         " command.reply.accept(Decider.TOLD.get().answer(command.request.id())); }"),
    ],
    "a decision takes effect after a tick that it did not count on": [
        ("Decision", "&& ticksS.equals(tickedS)", ""),
    ],
    "a read joins a barrier that began before it": [
        ("LedgerLeader", "if (resigned || waiting.size() >= MAX_WAITING) {",
         "if (offer.equals(Offer.NOTHING) && !inFlight.isEmpty()) {"
         " inFlight.values().iterator().next().requests.add(new Request(offer, 0, nowMs, reply));"
         " } else if (resigned || waiting.size() >= MAX_WAITING) {"),
    ],
    "a read joins a check of leadership that began before it": [
        ("ReadBarrier", "batch.forEach(reply -> reply.confirmed(reads.get()));",
         "batch.addAll(waiting); waiting.clear(); batch.forEach(reply -> reply.confirmed(reads.get()));"),
    ],
    # Which answers skip the barrier is the host's choice, so this one edits the simulator's copy of it.
    "`unopened` is answered without a barrier": [
        ("Client", "reads -> reads.owners(window).isPresent()", "reads -> true"),
    ],
    "a repeated commit is applied again": [
        ("LaneCursors", "return chunk.fromS() == cursorS", "return chunk.fromS() == cursorS || chunk.toS() == cursorS"),
    ],
    "chunks of two workers' commits are mixed": [
        ("StagedCommit", "chunk.attempt() == attempt", "true"),
    ],
    "a feed that has fallen behind skips to the newest entry": [
        ("feed/Feed", "fedIndex != previousIndex ||", "reading ||"),
    ],
    "a feed keeps an entry with a tick to itself": [
        ("feed/Feed", "entriesOfTick = 0; handOver();", "entriesOfTick = 0;"),
    ],
    "a feed never gets its credit back": [
        ("feed/Feed", "uncreditedBytes -= bytes;", ""),
    ],
    "a feed goes on after the ledger has turned its commit down": [
        ("LaneFeeder", "chunk.last() && chunk.toS() > cursorS", "false"),
    ],
    "a deposed leader's batch passes for the new leader's": [
        ("LogReader", "batch.barrier() != barrier ||", ""),
    ],
    "an epoch takes effect in the open window": [
        ("Timeline", "settings.nextBoundaryS(timeS()), owners,", "settings.nextBoundaryS(timeS() - 1), owners,"),
    ],
    "amendments past `as_of` are shown": [
        ("WindowBook", REVEAL, "each.reveal(Long.MAX_VALUE)"),
    ],
    "a shard answers though it is past the root's `as_of`": [
        ("WindowBook", "|| (held != null && held.isPast(throughS))", ""),
    ],
    "a shard answers though it has not reached the root's `as_of`": [
        ("WindowBook", "|| !progress.hasRowsHere(window, throughS)", ""),
    ],
    "a shard shows amendments without waiting for the root": [
        ("ShardDesk", "everywhere.tickS()", "progress.timeS()"),
    ],
    "a shard seals a window without the amendment that an outage put off": [
        ("WindowBook", REVEAL, "each.reveal(committedS)"),
    ],
    "the root takes a repeated report's marks again": [
        ("ShardReportMerger", ".filter(mark -> mark.tickS() > knownS)", ""),
    ],
    "the root compares a shadow without one shard's part": [
        ("Shadows", "comparison.parts.size() == settings.ledgerShards()", "!comparison.parts.isEmpty()"),
    ],
    "a report that was cut short still moves the cursors all the way": [
        ("ShardDesk", "MAX_MARKS_OF_A_LANE = 1_000", "MAX_MARKS_OF_A_LANE = 0"),
        ("ShardDesk", "Math.min(tickS, throughS)", "tickS"),
    ],
    "an outage uses up an identity's time": [
        ("LogReader", "served++;", "served += advance.lastS() - advance.afterS();"),
    ],
    "log time follows the fastest clock": [
        ("ClusterClock", "votes.get((votes.size() - 1) / 2)", "votes.get(votes.size() - 1)"),
    ],
    "log time follows a jump on which the clocks agree": [
        ("ClusterClock", ".filter(clockMs -> isNear(clockMs, witnessesMs))", ""),
    ],
    "after all machines have restarted, log time crosses any gap": [
        ("ClusterClock", "UNVOUCHED_MS = 6 * 3_600_000", "UNVOUCHED_MS = Long.MAX_VALUE"),
    ],
    "`latest` keeps the amount that arrives last": [
        ("RowArena", "return state.timeNanos() > timeNanos(row);", "return true;"),
    ],
    "a row forgets the time of its latest amount when it is stored": [
        ("RowArena", ".at(timeNanos(row))", ""),
    ],
    "a missing amount takes part in a row's minimum": [
        ("RowArena", "|| state.amount().isAbsent()) {", ") {"),
    ],
    "a distinct row counts a member each time it comes": [
        ("RowFolder", "Long.signum(row.count() - row.withoutValue())", "row.count() - row.withoutValue()"),
    ],
    "a guarded window seals without waiting for the base": [
        ("Progress", "|| lane.getKey().role() == Lane.Role.CLEARANCE", ""),
    ],
    "the guard compares no late events": [
        ("GuardedWindows", "if (terms == null || !guards.containsKey(terms.number())) {",
         "if (terms == null || !guards.containsKey(terms.number()) || commit.fromS() >= settings.closesAtS(window)) {"),
    ],
    "the guard compares only the smallest windows": [
        ("GuardedWindows", "if (terms == null || !guards.containsKey(terms.number())) {",
         "if (terms == null || !guards.containsKey(terms.number()) || window.sizeS() != settings.smallestS()) {"),
    ],
    "a recompute changes rows that readers have seen, under the same version": [
        ("WindowBook", "} else if (closed) {", "} else if (closed && shownAtS < 0) {"),
    ],
    "windows seal while they are recomputed": [
        ("Sealing", "return held == null ? sealedS.applyAsLong(owner) >= sealsAtS : covers(held, window, routing, settings);",
         "return held != null || sealedS.applyAsLong(owner) >= sealsAtS;"),
    ],
    "a guard ends while a hold keeps a window that it has cleared from sealing": [
        ("Guarding", "replacements.keepsGuards() ? progress.sealedThroughS() : progress.allSealedS()", "progress.allSealedS()"),
    ],
    "a patch has no fence": [
        ("Replacements", "case FENCE -> fence(order);", "case FENCE -> {}"),
    ],
    "the guard's repair needs the founding jar to be whole": [
        ("VersionRules", "Build build = nextBuild(name,", "Build build = newBuild(name,"),
        ("ControlState", "|| inUse(sha256)", ""),
    ],
    "an old guard's repair copies the rows of two builds of the base": [
        ("CopiedRowsRules", "window -> !replayed &&", "window -> false &&"),
        # The first edit alone is harmless, since `widen` then begins the repair again.
        ("CopiedRowsRules", "if (replayed || !scope.startsBefore(hold)) {", "if (true) {"),
    ],
    "a recompute drops what the owner has added since": [
        ("Replacements", "rows.takeAll(later);", "later.discard();"),
    ],
    "the ledger takes a backfill that is offered again": [
        ("RevisionBook", ".takes(basis)", "!= null"),
    ],
    "the log is trimmed past a backfill that the ledger lacks": [
        ("PartitionState", "|| holdsUnrecordedThrough(point.index())", ""),
    ],
    "a follower does not remember backfilled identities": [
        ("PartitionState", "taker.accept(BlockReader.alone(batch.backfill().events()));", ""),
    ],
    "an event that may have counted is backfilled": [
        ("Admission", "codes[i] == Verdict.TOO_LATE.code()", "Verdict.of(codes[i]) == Verdict.TOO_LATE"),
    ],
    "a backfill goes to today's owner": [
        ("Billers", "if (!deployed.contains(owner))", "if (true)"),
    ],
    "a guarded window's backfill is not compared": [
        ("GuardedRows", "!forbidden.isEmpty() &&", "false &&"),
    ],
    "biller: a mend gives the base the rows that a tolerance allows": [
        ("revision/Recompute", "guard.allowsShares() &&", "false &&"),
    ],
    "biller: one forbidden row gives the base a whole backfill": [
        ("GuardedRows", "forbidden.contains(Differences.judgedAs(row.tenant(), row.key()))",
         "!epoch.guard().expectDiff().contains(row.meter())"),
    ],
    "biller: a backfill is billed without regard to its row's total": [
        ("BackfillStep", "grantsLeeway ? whole :", "false ? whole :"),
    ],
    "bills: the owner's sealed rows stand in for the base's": [
        ("GuardedWindow", "history.put(window, base.rows());", ""),
    ],
    "bills: a mend takes the build of a later patch": [
        ("restate/Mender", "mark != null && !then.equals(present)", "false"),
    ],
    "bills: a plain patch takes over the recompute of a rollback": [
        ("core/control/Recomputes", "last.kind() != LedgerOrder.Kind.RELEASE && !last.repairsOnly()", "last.replayAfterS() != null && !last.repairsOnly()"),
    ],
    "bills: a base's build runs before the copies of its rows are held": [
        ("BuildWatch", "!mustAwaitRepair(version.name(), ledger)", "true"),
    ],
    "bills: one tenant's request ends a restatement of all": [
        ("RevisionBook", "|| drafts().stream().anyMatch(asked::yieldsTo)", ""),
    ],
    "biller: a tolerance lets any row seal": [
        ("GuardedWindow", "found.forbidden() > 0 ?", "found.forbidden() > 0 && terms.tolerancePercent() == 0 ?"),
    ],
    "biller: a waiver takes the guard from sealed windows": [
        ("timeline/LedgerOrder", "!waiver.foundSealed(owners, windowEndS)", "true"),
    ],
    "biller: a version retires with backfills to compute": [
        ("RetirementCheck", "some -> some.mayNeed(version, routing, settings)", "some -> false"),
    ],
    "a log that splits off lacks its parent's newest identities": [
        ("PartitionState", "} else if (reader.routing().logs(settings) > logs) { closeGeneration(index);", "} else {"),
    ],
    "a leader goes on taking the events of a log that splits off": [
        ("Admission", "partitioner = epoch.partitioner(settings);", "partitioner = epoch.partitioner(settings).withLogs(partitioner.logs());"),
    ],
    "a wide bucket's former logs are not asked": [
        ("WideLookup", "inquiry.markFound(found);", ""),
    ],
    "only a wide bucket's first logs are asked": [
        ("WideLookup", "earlier &= earlier - 1", "earlier = 0"),
    ],
    "a former log answers before it has applied the widening": [
        ("Recall", "applied.widths().sinceS() < widthsSinceS", "false"),
    ],
    "a former log's silence is taken for a no": [
        ("Admission", "lookup.isUnanswered(i)", "false"),
    ],
    "what a former log has forgotten is not heeded": [
        ("Admission", "lookup.formerlyForgottenThroughS(i)", "forgottenS"),
    ],
    "a former log is asked only once": [
        ("WideLookup", "forgottenBeforeS() > widths.sinceS(bucket)", "forgottenBeforeS() > Long.MIN_VALUE"),
    ],
    "a former log that is no longer asked is taken to have forgotten nothing": [
        ("WideLookup", "made.mayBeForgottenThrough(event, former.lastAnswer().forgottenThroughS());", ""),
    ],
    "a tenant's waiting backfills are looked for only in its first logs": [
        ("BackfillBacklog", "said.width > width", "false"),
    ],
    "a version retires by log time alone": [
        ("RetirementCheck", "if (ledger == null ||", "if (endsAtS > 0) { return null; } if (ledger == null ||"),
    ],
    # Corrections, invoices and restores. The ids are those of journal/bugs.
    "W2: usage reads the adjustments before their windows have sealed": [
        ("UsageTotals", "|| !standing.sealed()", ""),
    ],
    "W3: a refused patch counts as other code": [
        ("LaterChanges", "rebuilt && (terms.ofBase() || trailHasPatch())", "trailHasPatch()"),
    ],
    "bulk: portions ahead are kept after another leader's step": [
        ("backfill/Backfiller", "!standing.equals(expected)", "false"),
    ],
    "bulk: a step adds up the rows of two builds": [
        ("BackfillStep", "return sameBuilds &&", "return"),
    ],
    "bulk: a step ends inside a later entry": [
        ("backfill/Share", "next.range.isOpen() || next.through == from", "true"),
    ],
    "bulk: a fold goes on past a restated block": [
        ("Folds", "open.restated() || block.restated() ?", "false ?"),
    ],
    "bulk: a reader takes a fold that is past its position": [
        ("Folds", "&& fold.lastPosition() <= throughPosition", ""),
    ],
    "W4: a restated window's backfill goes to its version's present build": [
        ("BackfillPlan", "kept.computeIfAbsent(head", "head.number() > 0 ? null : kept.computeIfAbsent(head"),
    ],
    "W5: a restated window's backfill goes to the base once that version is retired": [
        ("BackfillPlan", "premises.heads()); if (left.any())",
         "premises.heads().stream().filter(head -> deployed.contains(head.version())).toList()); if (left.any())"),
    ],
    "W7: a backup does not list the backfills that wait": [
        ("BackupRecord", "waiting.stream().map(each -> each.flaw(settings))", "Stream.empty()"),
    ],
    "W7: a backup takes a silent log to have no waiting backfills": [
        ("BackupRoutes", "WaitingBackfills.unknown(unheard, nowS)", "WaitingBackfills.unknown(BucketSet.NONE, nowS)"),
    ],
    "W8: a restored cluster is complete from its founding": [
        ("Restoration", "Math.max(begunS, progress.firstTickS())", "progress.firstTickS()"),
    ],
    "W9: a tolerance compares only how many members there are": [
        ("Differences", "guard.byMember() || clusterVersion >= ClusterVersion.SECOND", "false"),
    ],
    "W10: export guesses from `as_of` that an incomplete window has sealed": [
        ("export/Reads", "|| each.settled()", "|| (each.status().equals(INCOMPLETE) && each.asOf() != null)"),
    ],
    "W19: an abandoned mend leaves no mark": [
        ("Revisions", ".forEach(flaws::add)", ".forEach(flaw -> {})"),
    ],
    "R3: a mend drops a backup's peaks": [
        ("Recount", "parts.values().forEach(part -> writeAmountsAlone(part, peaks));", ""),
    ],
    "R4: abandoning drops a mend that has not been tried": [
        ("Revisions", "withdraw(cells, stuck);", "withdraw(cells, any -> true);"),
    ],
    "sealed usage does not wait for confirmed backfills": [
        ("UsageRoute", "if (!recorded) {", "if (false) {"),
    ],
    "sealed usage does not wait for a mend": [
        ("UsageTotals", "if (awaited != null) {", "if (false) {"),
    ],
    "one tenant's restatement changes its neighbours": [
        ("Restatement", "Tenants.named(target.tenant())::holds", "row -> true"),
    ],
    "one tenant's head bills its neighbours' backfills": [
        ("revision/Head", "Tenants.named(tenant)", "Tenants.of(Tenants.named(tenant).touchedBuckets())"),
    ],
    "a backfill is taken though its head has changed": [
        ("BackfillStanding", "&& step.head() == Head.newestNumber(heads)", ""),
    ],
    "a recompute leaves its windows' backfills as they are": [
        ("RecomputeOrders", "if (reached &&", "if (false &&"),
    ],
    "a restatement is recorded though another has overtaken it": [
        ("Drafts", "if (count > 0) {", "if (false) {"),
    ],
    "a restatement leaves out the backfills that came while it ran": [
        ("RevisionBook", "drafts.overtake(cells);", ""),
    ],
    "a draft publishes what a later pass has replaced": [
        ("Drafts", "if (draft.keeps(block, first)) {", "if (true) {"),
    ],
    "a restated peak is merged after its window's neighbours": [
        ("SpanAdjustments", "if (row.state().replaces()) {", "if (false) {"),
    ],
    "a period takes an incomplete window though a backup has its parts": [
        ("PartlyRestored", "boolean lacking =", "boolean lacking = false; boolean unused ="),
    ],
    "a restore forgets the corrections that were unfinished": [
        ("Restoration", "start.inherited(),", "dev.switchyard.core.revision.Unfinished.NONE,"),
    ],
    "levels: a checkpoint outlasts a correction before it": [
        ("LevelHistory", "outdatedFromS.merge(bucket, fromS, Math::min)", "{}"),
    ],
    "levels: one goes on where nobody would see it stop": [
        ("Undefined", "fromS(), speaker.meters().contains(meter)", "fromS(), true"),
    ],
    "levels: a recompute leaves them defined as they were": [
        ("DefinedLevels", "recompute(window, order, epoch.number(), defined);", ""),
    ],
    "levels: a restatement leaves them defined as they were": [
        ("LevelFold", "restatersToo || !each.restates()", "!each.restates()"),
    ],
    "levels: one that is in doubt passes for complete": [
        ("InvoiceStanding", "Stream.concat(flaws.stream(), Stream.ofNullable(doubt)).toList()", "flaws"),
    ],
    "levels: an incomplete window lacks the changes that the backup had": [
        ("LevelHistory", "run.sizeS() > settings.smallestS() ? eras.size() : 0", "0"),
    ],
    "work: the next turn keeps what was staged beyond the last progress": [
        ("WorkBook", "drafts.rewind(id, work.progress());", ""),
    ],
    "work: the ledger takes the steps of a turn that is over": [
        ("WorkBook", "sent.turn() == work.turn()", "true"),
    ],
    "work: progress that comes late moves it back": [
        ("WorkBook", "&& reach.progress().isPast(work.progress())", ""),
    ],
    "work: a later pass goes on after what it had staged": [
        ("revision/Draft", "passes.get(passes.size() - 1).firstSlice,", "slices,"),
    ],
    "work: one that is taking effect can be stopped": [
        ("WorkBook", "&& !drafts.isPublishing(work.id())", ""),
    ],
    "work: asking for it again does not bar a request that was held up": [
        ("WorkBook", "revisions.admit(again.asked(), timeS);", ""),
    ],
    "work: a long outage drops its draft": [
        ("RevisionBook", "&& !work.isUnderWay(draft.id())", ""),
    ],
    "work: the next turn begins from the start, on top of what is staged": [
        ("Reconciler", "Math.max(cells.span().startS(), doneUntilS(pass))", "cells.span().startS()"),
    ],
    "work: a dry run notes its progress before its sums and rows": [
        ("Reconciler", "beforeProgress.run();", ""),
    ],
    "work: a dry run forgets the sums of earlier turns": [
        ("Restatement", "books.resume();", ""),
    ],
    "work: nobody takes over": [
        ("WorkDesk", "node.hasLongWork() && isOnDuty.getAsBoolean()", "false"),
    ],
    "work: a node whose timeline is old passes over the logs of a widened bucket": [
        ("Replays", "known.timeS() < Recomputation.asOfS(replay) ||", ""),
    ],
    "inbox: logs take control's ticks at once": [
        ("Hold", "floors == null ? all : upTo(all, floors.of(log))", "all"),
    ],
    "inbox: a log goes one tick past its floor": [
        ("Hold", "upTo(all, floors.of(log))", "upTo(all, floors.of(log) + 1)"),
    ],
    "inbox: lateness is judged at its own time, not at logged_by": [
        ("InboxLeader", "timeS + Floors.SLACK_S - host", "timeS - host"),
    ],
    "inbox: a release counts a time that is not committed": [
        ("InboxLeader", "applied.timeS() + Floors.SLACK_S", "Math.max(timeS, applied.timeS()) + Floors.SLACK_S"),
    ],
    "inbox: `stored` is answered before the commit": [
        ("InboxLeader", "draft.waiting.add(new Waiting(timely.places(), reply));",
         "reply.accept(new Receipt(timely.places(), timeS + Floors.SLACK_S, false));"),
    ],
    "inbox: a new leader's time is its own view of control's": [
        ("InboxState", "&& entry.timeS() >= timeS", ""),
        ("InboxLeader", "long nextS = Math.max(timeS, applied.timeS());", "long nextS = timeS;"),
    ],
    "inbox: a new leader delivers again only what is above the floor": [
        ("inbox/Backlog", "bundle.loggedByS < floors.of(home)", "bundle.loggedByS <= floors.of(home)"),
    ],
    "inbox: any verdict ends a delivery": [
        ("Courier", "verdicts.get(place).isCounted()", "true"),
    ],
    "inbox: control leaves out one that has not reported": [
        ("InboxKeeper", "if (seat.registeredS() > 0) {", "if (seat.registeredS() > 0 && released.containsKey(inbox)) {"),
    ],
    "inbox: the new logs of a split are not held": [
        ("Hold", "floors == null ? all",
         "floors == null || (all.routing().newestNumber() > 0 && all.routing().newest().logs() != null"
         " && all.routing().newest().logs().isNew(log)) ? all"),
    ],
    "inbox: a held log takes a split's epoch early": [
        ("Hold", "epoch.logs() == null ? -1 : epoch.logs().sinceS()", "-1"),
    ],
    "inbox: its time begins at the tick of its registration": [
        ("InboxLeader", "timeline.timeS() > seat.registeredS()", "timeline.timeS() >= seat.registeredS()"),
    ],
    "inbox: control dates a ramp's epoch by the slowest log's time": [
        ("RampRules", "state.timeline.withEpoch(owners, shadows, guard, null, state.settings);",
         "new dev.switchyard.core.timeline.Timeline(state.timeline.runs(), state.timeline.until(state.hold().floors() == null"
         " ? state.timeS() : state.hold().floors().leastS()).withEpoch(owners, shadows, guard, null, state.settings).routing());"),
    ],
    "inbox: a held log's identities expire by real time": [
        ("partition/Admission", "renewals.beginRun(intake.lacksRoom());",
         "for (int i = 0; intake.isFromInbox() && i < run.count(); i++)"
         " remembered[i] &= run.timesNanos()[i] / 1_000_000 + 1000 * settings.latenessS() >= realTimeMs;"
         " renewals.beginRun(intake.lacksRoom());"),
    ],
    "inbox: a node itself answers too_late for what it cannot store": [
        ("StoredAcks", "simulation.client.send(rest, (event, verdict) -> {});",
         "long nowS = simulation.referee.decisions.timeS();"
         " rest.stream().filter(event -> event.timeS() < nowS - simulation.settings.latenessS())"
         " .forEach(event -> simulation.referee.judged(List.of(event), new dev.switchyard.protocol.Verdicts("
         " dev.switchyard.protocol.Verdicts.Outcome.JUDGED, nowS, new byte[] {3})));"
         " simulation.client.send(rest, (event, verdict) -> {});"),
    ],
    "inbox: the room for parking also binds a due event": [
        ("ParkingShares", "!due &&", ""),
    ],
    "inbox: its time is the logs' held time": [
        ("InboxLeader", "Math.max(nextS, timeline.timeS())",
         "Math.max(nextS, timeline.until(hold.knownFloors().leastS()).timeS())"),
    ],
    "inbox: a held log takes a widening's epoch early": [
        ("Hold", "epoch.widths() == null ? -1 : epoch.widths().sinceS()", "-1"),
    ],
    "inbox: an event's home is by the newest epoch, not by its logged_by": [
        ("inbox/Backlog", "Hold.upTo(timeline, bundle.loggedByS)", "timeline"),
    ],
    "inbox: an event that may yet move holds only its present home": [
        ("inbox/Backlog", "timeline.timeS() >= bundle.loggedByS", "true"),
    ],
    "inbox: a home's `past` ends a delivery, though the event has moved": [
        ("Courier", "once the bundle is settled. return false;", "once the bundle is settled.\n return true;"),
    ],
    "inbox: a home that is down holds every log": [
        ("Floors", "MOST_NAMED = 64", "MOST_NAMED = 0"),
    ],
    "inbox: the log is trimmed past a lagging home": [
        ("InboxState", "floors.leastS()", "floors.commonS()"),
    ],
    "inbox: a snapshot forgets its time": [
        ("InboxState", "timeS = snapshot.timeS();", ""),
    ],
    "inbox: floors leave no room for one that has yet to register": [
        ("InboxKeeper", "Floors.all(state.timeS() + Floors.SLACK_S)", "Floors.all(state.timeS() + 60)"),
    ],
    "inbox: it stores before it has registered": [
        ("InboxLeader", "seat.registeredS() > 0 &&", ""),
    ],
    "inbox: it signs off with events undelivered": [
        ("InboxLeader", "applied.isStopped() && courier.isEmpty()", "applied.isStopped()"),
    ],
    "inbox: it signs off before its stop is committed": [
        ("InboxLeader", "applied.isStopped() && courier.isEmpty()", "stopping && courier.isEmpty()"),
    ],
    "inbox: an entry after the stop is valid": [
        ("InboxState", "!stopped &&", ""),
    ],
    "inbox: control drops one that it retires": [
        ("InboxRules", "seat.registeredS() == 0 ? null : seat.asRetired()", "null"),
    ],
    "inbox: the logs close before it has delivered": [
        ("InboxRules", "return !left.seats().isEmpty();", "return false;"),
    ],
    "inbox: a restored control keeps the lost cluster's": [
        ("Succession", "state.inboxes = state.inboxes.withSeats(Map::clear);", ""),
    ],
    "inbox: one is placed in a closed cluster": [
        ("InboxRules", "&& !routing.closed()", ""),
    ],
    "inbox: one is placed before the upgrade is finalized": [
        ("InboxRules", "ClusterVersion.THIRD", "ClusterVersion.SECOND"),
    ],
    "inbox: it goes on storing a tenant that floods its home": [
        ("Runs", "barredBuckets.isEmpty() ||", "true ||"),
    ],
    "inbox: sifting drops the events of a home that stands at their logged_by": [
        ("Sieve", "floors.of(home) <= loggedByS", "floors.of(home) < loggedByS"),
    ],
    "inbox: sifting finds homes by the newest epoch": [
        ("Sieve", "Hold.upTo(timeline, atS)", "timeline"),
    ],
    "inbox: a new leader forgets the leftovers": [
        ("InboxState", "leftovers.forEach(stored -> courier.add(stored, null));", ""),
    ],
    "inbox: it stores more than the logs can take": [
        ("InboxLeader", "!pace.isOverrun()", "true"),
    ],
    "inbox: one that is given up goes on storing": [
        ("InboxLeader", "|| hold.givenUp().contains(inbox)", ""),
    ],
    "inbox: giving it up lets time go before its span is marked": [
        ("InboxRules", "begun && (command.marked()", "(command.marked()"),
    ],
    "inbox: an entry that was sorted before a split is delivered as it is": [
        ("Contents", "!homes.equals(entry.sortedBy)", "entry.sortedBy == null"),
        ("Contents", "entry -> homes.equals(entry.sortedBy)", "entry -> entry.sortedBy != null"),
    ],
    "inbox: it stores what is too early for its home": [
        ("InboxLeader", "timeS + host.settings().maxFutureS()", "timeS + host.settings().maxFutureS() + 3"),
    ],
    "a step that a recompute has overtaken is recorded": [
        ("RevisionBook", "|| missesRecompute(basis)", ""),
    ],
    "cut: the logs are read before the ledger": [
        ("Cutter", "List.of(List.of(GroupId.LEDGER), shards, logs,", "List.of(logs, List.of(GroupId.LEDGER), shards,"),
    ],
    "cut: the shards are read before the root": [
        ("Cutter", "List.of(List.of(GroupId.LEDGER), shards, logs,", "List.of(shards, List.of(GroupId.LEDGER), logs,"),
    ],
    "cut: the logs are read before the shards": [
        ("Cutter", "List.of(List.of(GroupId.LEDGER), shards, logs,", "List.of(List.of(GroupId.LEDGER), logs, shards,"),
    ],
    "cut: control is read only at first": [
        ("Cutter", "String misfit =", "readings.put(GroupId.CONTROL, first); String misfit ="),
    ],
    "cut: it stands though control's revision has moved": [
        ("Cutter", "last.ofControl().revision() != first.ofControl().revision() ||", ""),
    ],
    "cut: it stands though control's epoch has moved": [
        ("Cutter", "|| last.epoch() != first.epoch()", ""),
    ],
    "cut: it stands though a group lacks the newest epoch": [
        ("Cutter", "group.getValue().epoch() != last.epoch() ||", ""),
    ],
    "cut: it builds on entries that a group has given up": [
        ("Cutter", "|| hasGoneBack(before, readings)", ""),
    ],
    "cut: it takes no notice of declare-current": [
        ("restore/Line", "lastDeclaredS != 0 &&", "false &&"),
    ],
    "cut: it lacks the logs of a split": [
        ("Cutter", "last.ofControl().logs() != logs", "false"),
    ],
    "cut: snapshots are chosen after the groups are read": [
        ("Cutter", "Map<GroupId, StoredSnapshot> snapshots = snapshotsAfter(before);", ""),
        ("Cutter", "describe(previous, snapshots, readings)", "describe(previous, snapshotsAfter(before), readings)"),
    ],
    "cut: archived_through is control's time": [
        ("Cutter", "slowestS - INBOX_LEAD_S", "control.timeS() - INBOX_LEAD_S"),
    ],
    "cut: archived_through passes what only an inbox has": [
        ("Cutter", "slowestS - INBOX_LEAD_S", "slowestS"),
    ],
    "cut: it is published before its entries are uploaded": [
        ("Cutter", "putEntries(before, cut);", "if (archive.publish(cut)) { putEntries(before, cut); return new Made(cut); }"),
    ],
    "cut: one is made before the upgrade is finalized": [
        ("restore/Reading", "< ClusterVersion.THIRD", "< ClusterVersion.SECOND"),
    ],
    "cut: one stays though the archive was emptied under it": [
        ("StateArchive", "cut.getNumber() == 0 ||", "true ||"),
    ],
    "archive: expiry goes by the newest cut": [
        ("StateArchive", "oldest.getGroupsList()", "newest().orElseThrow().getGroupsList()"),
    ],
    "archive: expiry goes by a cut that no other follows": [
        ("StateArchive", "cut(oldest.getNumber() + 1).getPreviousSha256().equals(hashOf(oldest))", "true"),
    ],
    "archive: the pieces that a snapshot shares with an older one expire": [
        ("GroupArchive", "&& !needed.contains(object.key)", "&& !object.key.equals(key(oldest))"),
    ],
    "restore: a log forgets backfills that the ledger lacks": [
        ("PartitionEntry", "new Backfill(0, backfill.earliestS(), backfill.events())", "backfill"),
    ],
    "restore: a log is trimmed past the ledger": [
        ("PartitionEntry", "latestS, 0, advance,", "latestS, trimS, advance,"),
    ],
    "restore: a shard seals windows that the root has not": [
        ("Revival", "follows ? entry.root() : List.of()", "entry.root()"),
    ],
    "restore: a shard deletes windows that the root has": [
        ("Revival", "expires ? entry.expire() : List.of()", "entry.expire()"),
    ],
    "restore: fingerprints get a new key": [
        ("Revival", "data.fingerprintKeyHigh()", "machines.fingerprintKeyHigh()"),
    ],
    "restore: the lost cluster's tokens still work": [
        ("Succession", ".withTokens(restored.tokens())", ""),
    ],
    "restore: window versions go back": [
        ("Losses", "Math.max(versions, shownForS * VERSIONS_A_CLUSTER)", "0"),
    ],
    "restore: a second heir of one archive repeats the first one's versions": [
        ("Losses", "Math.max(versions, shownForS * VERSIONS_A_CLUSTER)", "versions + VERSIONS_A_CLUSTER"),
    ],
    "restore: a window's new version keeps its old position": [
        ("LedgerState", "book.listAgain();", ""),
    ],
    "restore: positions are given out again": [
        ("ledger/Restoration", "if (losses.restoredAtS() > 0)", "if (false)"),
    ],
    "restore: a reader of lost adjustments goes on": [
        ("ledger/Restoration", "FeedPositions.isLostAdjustment(loss, position)", "false"),
    ],
    "restore: a reader of the lost cluster is turned away": [
        ("ledger/Restoration", "FeedPositions.mayBeOf(loss, position)", "false"),
    ],
    "restore: a snapshot forgets the loss": [
        ("Losses", "own = in.getList(each -> each.getJson(Loss.class));", "in.getList(each -> each.getJson(Loss.class));"),
    ],
    "cut: it has a follower's snapshot that is ahead of the leader": [
        ("Cutter", "part.getSnapshot().getIndex() > part.getIndex()", "false"),
    ],
    "archive: a snapshot builds on pieces that the store has lost": [
        ("GroupArchive", "allMatch(present::contains)", "allMatch(key -> true)"),
    ],
    "archive: a restored cluster reads what the lost one logged later": [
        ("archive/Segment", "header.throughS() < timeS", "true"),
    ],
    "cut: one is made while the ledger has half a backup": [
        ("restore/Reading", "ledger.inheritedThroughS().isEmpty() ?", "false ?"),
    ],
    "room: nodes only give logs away, and never swap": [
        ("RoomPlanner", "(back == null || mayMove(back, taker, giver))", "back == null"),
    ],
    "room: a move puts two replicas in one zone": [
        ("RoomPlanner", "Placement.overlap(to, others) <= Placement.overlap(from, others)", "true"),
        ("ReplicaBalancer", "&& Placement.overlap(member(step.to()), others) <= Placement.overlap(member(step.from()), others)", ""),
    ],
    "room: a replica may go back to the node that it left": [
        ("RoomHistory", "return awayUntilMs.containsKey(new Departure(group, node));", "return false;"),
    ],
    "room: any number of copies run at once": [
        ("ReplicaBalancer", "moving.size() <= takers.size() / NODES_FOR_EACH_COPY &&", ""),
    ],
    "room: nodes are evened out although all have enough": [
        ("RoomOutlook", "Math.max(COMFORTABLE, mean + LEAST_GAIN)", "mean + LEAST_GAIN"),
    ],
    "room: replicas move between nodes that share a disk": [("RoomOutlook", "growth.sharesDisk()", "false")],
    "room: a log that outgrows every node is not spread at a low rate": [
        ("ControlLeader", "history.hasOutsizedLog() ? 0 : leastEvents", "leastEvents"),
    ],
    "room: the forecast leaves out the log": [("RoomForecast", "this.entries = entries;", "this.entries = List.of();")],
    "room: growth is sent to an older release": [("IdentityRoom", "held.tellsGrowth ?", "true ?")],
    "room: a store that gets no entries forgets nothing": [
        ("DiskIdentityStore", "public void forgetWhatIsDue() { requireOpen(); tend();", "public void forgetWhatIsDue() { requireOpen();"),
    ],
}


@functools.cache
def sources(folder):
    return sorted(path for module in MODULES for path in (ROOT / module / folder).rglob("*.java"))


def source_of(name):
    """A class's name, with its last packages if that is not unique: `ledger/Replacements`."""
    paths = [path for path in sources("src/main") if str(path).endswith(f"/{name}.java")]
    if len(paths) != 1:
        raise LookupError(f"{len(paths)} classes are called {name}")
    return paths[0]


def edited(edits):
    """The new text of each file."""
    texts = {}
    for name, old, new in edits:
        path = source_of(name)
        pattern = r"\s*".join(map(re.escape, old.split()))
        texts[path], found = re.subn(pattern, lambda _: new, texts.get(path) or path.read_text())
        if found != 1:
            raise LookupError(f"{name} has '{old}' {found} times")
    return texts


def make(texts, scratch, classpath):
    """Compiles the edited classes, and no others, into the scratch folder."""
    for path, text in texts.items():
        (scratch / path.name).write_text(text)
    command = ["javac", *("-J" + option for option in SHORT_LIVED), "-nowarn", "-proc:none", "-cp", classpath, "-d", scratch]
    compiled = subprocess.run(command + list(scratch.glob("*.java")), capture_output=True, text=True)
    if compiled.returncode != 0:
        raise LookupError("it does not compile: " + compiled.stderr.splitlines()[0].split("/")[-1])


def qualified(path):
    return ".".join(path.with_suffix("").as_posix().rpartition("/dev/switchyard/")[2].split("/"))


def tests_near(path):
    """Those that name the class, then those of its package, then the simulator's directed ones."""
    tests = [test for test in sources("src/test") if test.stem.endswith("Test") and test.stem not in NEVER_NAMED]
    near = [test for test in tests if re.search(rf"\b{path.stem}\b", test.read_text())]
    near += [test for test in tests if qualified(test).split(".")[:2] == qualified(path).split(".")[:2]]
    near += [test for test in tests if qualified(test).startswith("simulator.")]
    return list(dict.fromkeys(map(qualified, near)))


def first_failure(classpath, tests):
    """Returns the test or seed and its failure, or None."""
    command = ["java", *SHORT_LIVED, "-ea", "-Xmx1g", "-cp", classpath, "dev.switchyard.simulator.FirstFailure", *map(str, tests)]
    ran = subprocess.run(command, capture_output=True, text=True, cwd=ROOT / "simulator")
    if ran.returncode != 0:
        raise LookupError("its test cannot be run: " + " ".join(re.findall(r"^(?:Exception|Caused by).*", ran.stderr, re.M)[-1:]))
    found = re.search(r"^FAILED (\S+): (.*)", ran.stdout, re.M | re.S)
    if not found:
        return None
    return int(found[1]) if found[1].isdigit() else found[1], " ".join(re.sub(r"(dev|java|org)\.[a-z4.]+", "", found[2]).split())[:90]


def try_out(name, classpath, recorded, options):
    """Returns the test or seed that catches the mistake, or None, and a line about it."""
    try:
        texts = edited(MISTAKES[name])
        if options.fit:
            return recorded, "fits" if recorded else "NO TEST is recorded"
        with tempfile.TemporaryDirectory() as scratch:
            make(texts, Path(scratch), classpath)
            named, seeds = ([], [recorded]) if isinstance(recorded, int) else ([recorded] if recorded else [], [])
            if options.named and seeds:
                return recorded, "compiles"
            others = [] if options.named else [*tests_near(next(iter(texts))), *seeds, *range(1, options.seeds + 1)]
            return first_failure(f"{scratch}:{classpath}", named + others) or (None, "SURVIVES")
    except LookupError as stale:
        return None, f"STALE: {stale}"


def build():
    """Returns the classpath of the tests."""
    goals = ["test-compile", "dependency:build-classpath", "-Dmdep.outputFile=target/classpath"]
    subprocess.run(["mvn", "-q", "-B", "-pl", "simulator,connectors", "-am", *goals], check=True, cwd=ROOT, stdout=sys.stderr)
    folders = [f"{ROOT}/{module}/target/{kind}" for module in (*MODULES, "test-support") for kind in ("classes", "test-classes")]
    return ":".join([*folders, *((ROOT / module / "target/classpath").read_text() for module in ("simulator", "connectors"))])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="picks mistakes by name")
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--fit", action="store_true", help="only see that each edit finds its text, which takes a second")
    mode.add_argument("--named", action="store_true", help="compile each, and run its recorded method but no seed")
    mode.add_argument("--save", action="store_true", help="record what caught each")
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=min(8, len(os.sched_getaffinity(0))))
    options = parser.parse_args()
    classpath = None if options.fit else build()
    tests = json.loads(TESTS.read_text())
    names = [name for name in MISTAKES if re.search(options.pattern, name)]
    with ThreadPoolExecutor(options.jobs) as pool:
        tries = {pool.submit(try_out, name, classpath, tests.get(name), options): name for name in names}
        for done in as_completed(tries):
            name = tries[done]
            tests[name], what = done.result()
            if not (options.fit and tests[name]):
                print(f"| {name} | {tests[name] or '-'} | {what} |", flush=True)
    caught = [tests[name] for name in names if tests[name]]
    print(f"{len(names) - len(caught)} of {len(names)} mistakes need attention")
    # A test that fails anyway proves nothing. Beside --named, `mvn verify` sees to that.
    unsound = not (options.fit or options.named) and first_failure(classpath, dict.fromkeys(caught))
    if unsound:
        print(f"{unsound[0]} also fails without a mistake: {unsound[1]}")
    if options.save:
        TESTS.write_text(json.dumps({name: tests[name] for name in MISTAKES if tests.get(name)}, indent=2) + "\n")
    sys.exit(0 if len(caught) == len(names) and not unsound else 1)


if __name__ == "__main__":
    main()
