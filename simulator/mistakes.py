#!/usr/bin/env python3
"""Makes each known mistake in a scratch copy of the source, and finds a seed that catches it.

usage: simulator/mistakes.py [--seeds 3000] [--jobs CORES] [--save] [PATTERN]    (PATTERN picks mistakes by name)

It tries the seed in mistakes.json first, and then searches. Any change to what is simulated gives the seeds other
runs, so the search can take longer until --save records new ones. It exits non-zero if a mistake survives, or no
longer fits the source.
"""
import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SEEDS = ROOT / "simulator/mistakes.json"
MODULES = ("core", "storage", "server", "simulator")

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
    "`too_late` never says that it may have counted": [
        ("Admission", "doubtful ? Verdict.MAY_HAVE_COUNTED : verdict.code()", "verdict.code()"),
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
        ("Feed", "fedIndex != previousIndex ||", "reading ||"),
    ],
    "a feed keeps an entry with a tick to itself": [
        ("Feed", "entriesOfTick = 0; handOver();", "entriesOfTick = 0;"),
    ],
    "a feed never gets its credit back": [
        ("Feed", "uncreditedBytes -= bytes;", ""),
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
        ("PartitionState", "BlockReader.alone(batch.backfill().events()).fingerprintAll(key, scratch);", ""),
    ],
    "an event that may have counted is backfilled": [
        ("Admission", "codes[i] == Verdict.TOO_LATE.code()", "Verdict.of(codes[i]) == Verdict.TOO_LATE"),
    ],
    "a backfill goes to today's owner": [
        ("BackfillStep", "deployed.contains(owner) ? owner :", ""),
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
    "biller: a tolerance lets any row seal": [
        ("GuardedWindow", "found.forbidden() > 0 ?", "found.forbidden() > 0 && terms.tolerancePercent() == 0 ?"),
    ],
    "biller: a waiver takes the guard from sealed windows": [
        ("timeline/LedgerOrder", "windowEndS > waiver.sealedUntilS()", "true"),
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
    "W4: a restated window's backfill goes to its version's present build": [
        ("BackfillStep", "kept.computeIfAbsent(head", "head.number() > 0 ? null : kept.computeIfAbsent(head"),
    ],
    "W5: a restated window's backfill goes to the base once that version is retired": [
        ("BackfillStep", "standing.heads()); if (left.any())",
         "standing.heads().stream().filter(head -> deployed.contains(head.version())).toList()); if (left.any())"),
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
        ("Differences", "guard.byMember()", "false"),
    ],
    # The command's steps are the simulator's own, so this one edits its copy of them.
    "W10: export guesses from `as_of` that an incomplete window has sealed": [
        ("Accountant", 'window.path("settled").asBoolean()',
         'window.has("settled") && Instant.parse(window.get("as_of").asText()).getEpochSecond() >= simulation.settings'
         '.sealsAtS(new Window(tile.sizeS(), Instant.parse(window.get("start").asText()).getEpochSecond()))'),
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
        ("BackfillStep", "Tenants.named(head.tenant())", "Tenants.of(Tenants.named(head.tenant()).touchedBuckets())"),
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
        ("Undefined", "speaker.meters().contains(meter)", "true"),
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
}

# No seed has caught these yet, so they run only when a pattern names them. Unit and system tests cover them.
NOT_CAUGHT = ("biller:", "W3:", "W10:", "R3:")


def source_of(name):
    """A class's name, with its last packages if that is not unique: `ledger/Replacements`."""
    (path,) = [path for module in MODULES for path in (ROOT / module / "src/main").rglob(name + ".java")]
    return path


def make(edits, scratch, classpath):
    """Compiles the edited classes, and no others, into the scratch folder."""
    for name, old, new in edits:
        copy = scratch / source_of(name).name
        text = (copy if copy.exists() else source_of(name)).read_text()
        text, found = re.subn(r"\s*".join(map(re.escape, old.split())), lambda _: new, text)
        if found != 1:
            raise LookupError(f"{name} has '{old}' {found} times")
        copy.write_text(text)
    command = ["javac", "-J-XX:TieredStopAtLevel=1", "-nowarn", "-proc:none", "-cp", classpath, "-d", scratch]
    compiled = subprocess.run(command + list(scratch.glob("*.java")), capture_output=True, text=True)
    if compiled.returncode != 0:
        raise LookupError("it does not compile: " + compiled.stderr.splitlines()[0].split("/")[-1])


def first_failure(classpath, last, first):
    """Tries the seeds in `first`, and then 1 to `last`. Returns a seed and its failure, or None."""
    command = ["java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx1g", "-cp", classpath]
    command += ["dev.switchyard.simulator.FirstFailure", str(last), *map(str, first)]
    found = re.match(r"seed (\d+): (.*)", subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout)
    return found and (int(found[1]), re.sub(r"(dev|java)\.[a-z.]+", "", found[2])[:90])


def try_out(name, classpath, last, hint):
    """Returns the seed that catches the mistake, or None, and a line about it."""
    with tempfile.TemporaryDirectory() as scratch:
        try:
            make(MISTAKES[name], Path(scratch), classpath)
        except LookupError as stale:
            return None, f"STALE: {stale}"
        return first_failure(f"{scratch}:{classpath}", last, [hint] if hint else []) or (None, f"SURVIVES {last} seeds")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("pattern", nargs="?", default="")
    parser.add_argument("--seeds", type=int, default=3000)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--save", action="store_true")
    options = parser.parse_args()
    subprocess.run([ROOT / "simulator/simulate", "1", "0"], check=True, stdout=subprocess.DEVNULL)  # It builds.
    classpath = f"{ROOT}/simulator/target/classes:" + (ROOT / "simulator/target/classpath").read_text()
    seeds = json.loads(SEEDS.read_text())
    names = [name for name in MISTAKES if re.search(options.pattern, name)]
    names = [name for name in names if options.pattern or not name.startswith(NOT_CAUGHT)]
    print("| mistake | seed | failure |\n| --- | --- | --- |")
    with ThreadPoolExecutor(options.jobs) as pool:
        tries = {pool.submit(try_out, name, classpath, options.seeds, seeds.get(name)): name for name in names}
        for done in as_completed(tries):
            name = tries[done]
            seeds[name], what = done.result()
            print(f"| {name} | {seeds[name] or '-'} | {what} |", flush=True)
    # A seed that fails anyway proves nothing.
    unsound = first_failure(classpath, 0, sorted({seeds[name] for name in names if seeds[name]}))
    if unsound:
        print(f"Seed {unsound[0]} also fails without a mistake: {unsound[1]}")
    if options.save:
        SEEDS.write_text(json.dumps({name: seeds[name] for name in MISTAKES if seeds.get(name)}, indent=2) + "\n")
    sys.exit(0 if all(seeds[name] for name in names) and not unsound else 1)


if __name__ == "__main__":
    main()
