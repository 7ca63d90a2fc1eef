package dev.switchyard.core.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.core.control.cluster.ArchiveUrl;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.worker.MeterDefinitions;
import dev.switchyard.core.worker.MeterSlips;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Widths;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what is wrong with a command in any state, before it reaches the log. */
public final class CommandCheck {
    private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]{0,63}";
    private static final String SHA_256 = "[0-9a-f]{64}";
    private static final int MAX_STEPS = 100;
    private static final int MAX_TENANTS = 1000;
    /** A list of meters is a string in it, where each quote takes two bytes. */
    private static final int MAX_BYTES = 128 * 1024;

    private static final long MAX_SPAN_S = 100 * 365 * 86_400L;

    private CommandCheck() {}

    /** Null if the command is well formed. A field that JSON left out is null here, whatever its type says. */
    public static @Nullable Outcome invalid(Command command, Settings settings) {
        try {
            Refusal.unless(Json.encode(command).length() <= MAX_BYTES, "a command holds at most 128 KiB");
            Refusal.unless(!(command instanceof Command.OfRestore), "only `switchyard restore` can ask for that");
            checkJob(command, settings);
            checkCluster(command, settings);
            return null;
        } catch (Refusal refusal) {
            return Outcome.invalid(refusal.reason());
        }
    }

    private static void checkJob(Command command, Settings settings) {
        if (command instanceof Command.Deploy deploy) {
            build(deploy.version(), deploy.jarSha256(), deploy.settings());
        } else if (command instanceof Command.Patch patch) {
            build(patch.version(), patch.jarSha256(), patch.settings());
            boolean ownCode = patch.jarSha256() != null || !patch.settings().isEmpty();
            Refusal.unless(
                    patch.like() == null ? ownCode || patch.recompute() : !ownCode,
                    "patch takes either --like, or --jar and --set");
        } else if (command instanceof Command.Retire retire) {
            name("version", retire.version());
        } else if (command instanceof Command.KeepBuild keep) {
            name("version", keep.version());
            Refusal.unless(keep.build() != null, "give the id of a build");
        } else if (command instanceof Command.Widen widen) {
            Refusal.unless(widen.widths() != null, "give 'widths' by bucket");
            widen.widths()
                    .forEach((bucket, width) -> Refusal.unless(
                            bucket >= 0
                                    && bucket < Partitioner.BUCKETS
                                    && width != null
                                    && width > 0
                                    && width < 2 * Widths.MAX,
                            "bucket " + bucket + " cannot have the width " + width));
        } else if (command instanceof Command.Waive waive) {
            name("version", waive.version());
        } else if (command instanceof Command.RampSet set) {
            name("version", set.version());
            Refusal.unless(set.percent() >= 0 && set.percent() <= 100, "the percentage must be from 0 to 100");
            tenants(set.first(), set.last());
            boundary(set.at(), settings);
        } else if (command instanceof Command.RampStart start) {
            plan(start);
            boundary(start.at(), settings);
        }
    }

    private static void checkCluster(Command command, Settings settings) {
        if (command instanceof Command.CreateToken create) {
            name("token", create.name());
            Refusal.unless(!Tokens.looksLikeOne(create.name()), "a token's name is no secret, so it cannot be a token");
            Refusal.unless(matches(create.sha256(), SHA_256), "sha256 must be 64 lower-case hex digits");
            Refusal.unless(create.role() != null, "a token needs a role: ingest, read or operate");
            Refusal.unless(
                    create.tenant() == null
                            || (create.role() == Grant.Role.READ
                                    && !create.tenant().isEmpty()),
                    "only a read token can be tied to a tenant, whose name cannot be empty");
            Refusal.unless(
                    create.acks() == null || create.role() == Grant.Role.INGEST,
                    "only an ingest token can ask for stored acks");
        } else if (command instanceof Command.RevokeToken revoke) {
            name("token", revoke.name());
            // Control's log would keep it, in the refusal.
            Refusal.unless(
                    !Tokens.looksLikeOne(revoke.name()),
                    "give the token's name, as `switchyard token list` shows it, and not the token");
        } else if (command instanceof Command.Drain drain) {
            node(drain.node());
        } else if (command instanceof Command.Undrain undrain) {
            node(undrain.node());
        } else if (command instanceof Command.RemoveNode remove) {
            node(remove.node());
        } else if (command instanceof Command.DeclareCurrent declare) {
            node(declare.node());
        } else if (command instanceof Command.ConfirmTime confirmed) {
            Refusal.unless(confirmed.time() != null, "give the present time");
        } else if (command instanceof Command.ReplaceAfter after) {
            Refusal.unless(
                    after.seconds() >= 5 && after.seconds() <= MAX_SPAN_S, "the delay must be from 5s to 100 years");
        } else if (command instanceof Command.SetRetention retention) {
            span("the log's retention", Objects.requireNonNullElse(retention.logS(), 0L));
            span("the time to remember identities", Objects.requireNonNullElse(retention.rememberS(), 0L));
            span("the archive's retention", Objects.requireNonNullElse(retention.archiveS(), 0L));
            String archive = Objects.requireNonNullElse(retention.archive(), ArchiveUrl.OFF);
            Refusal.ifAny(archive.equals(ArchiveUrl.OFF) ? null : ArchiveUrl.objection(archive));
            retention.windowsS().forEach((sizeS, keptS) -> {
                Refusal.unless(
                        settings.windowsS().contains(sizeS),
                        "this cluster has no " + Durations.format(sizeS) + " windows");
                span("a window's retention", keptS);
            });
        }
    }

    private static void build(String version, @Nullable String jar, Map<String, String> settings) {
        name("version", version);
        Refusal.unless(jar == null || matches(jar, SHA_256), "jar_sha256 must be 64 lower-case hex digits");
        settings.forEach((key, value) ->
                Refusal.unless(!key.isBlank() && value != null, "each setting needs a key and a value"));
        Refusal.unless(
                settings.keySet().stream().allMatch(UTF_8.newEncoder()::canEncode),
                "a setting's key has half of a surrogate pair");
        String meters = jar == null ? settings.get(MeterDefinitions.SETTING) : null;
        String misspelled = meters == null ? null : MeterSlips.first(meters);
        if (misspelled != null) {
            throw Refusal.because(misspelled);
        }
    }

    private static void plan(Command.RampStart start) {
        name("version", start.version());
        Refusal.unless(
                !start.steps().isEmpty() && start.steps().size() <= MAX_STEPS, "give 1 to " + MAX_STEPS + " steps");
        double before = 0;
        for (Double step : start.steps()) {
            if (step == null || !(step > before && step <= 100)) {
                throw Refusal.because("steps must rise, from above 0 to at most 100");
            }
            before = step;
        }
        span("the plan's length", start.overS());
        Refusal.unless(
                start.tolerancePercent() >= 0 && start.tolerancePercent() <= 100,
                "the tolerance must be from 0 to 100 percent");
        var unused = ExpectedDiff.parse(start.expectDiff());
        Refusal.unless(
                !start.allowDiff() || start.expectDiff().isEmpty(),
                "give --allow-diff for all meters or --expect-diff for some, not both");
        tenants(start.first(), start.last());
    }

    private static void boundary(@Nullable Instant at, Settings settings) {
        if (at != null) {
            Refusal.unless(
                    at.getEpochSecond() > 0 && at.getEpochSecond() < 2 * MAX_SPAN_S, at + " is too far from now");
            Window around = Window.containing(settings.smallestS(), at.getEpochSecond());
            Refusal.unless(
                    at.equals(Words.time(around.startS())),
                    "%s is not a window's boundary; the nearest are %s and %s"
                            .formatted(at, Words.time(around.startS()), Words.time(around.endS())));
        }
    }

    static void tenants(List<String> first, List<String> last) {
        Refusal.unless(first.size() + last.size() <= MAX_TENANTS, "name at most " + MAX_TENANTS + " tenants");
        Refusal.unless(
                Stream.concat(first.stream(), last.stream()).allMatch(tenant -> tenant != null && !tenant.isEmpty()),
                "a tenant's name cannot be empty");
        Map<Integer, String> early = new HashMap<>();
        first.forEach(tenant -> early.put(Partitioner.bucket(tenant), tenant));
        for (String late : last) {
            String clash = early.get(Partitioner.bucket(late));
            Refusal.unless(clash == null, clash + " cannot go first and " + late + " last: they share a bucket");
        }
    }

    private static void span(String what, @Nullable Long seconds) {
        Refusal.unless(
                seconds != null && seconds >= 0 && seconds <= MAX_SPAN_S, what + " must be from 0s to 100 years");
    }

    private static void node(@Nullable String name) {
        Refusal.unless(name != null, "name a node");
    }

    private static void name(String what, @Nullable String name) {
        Refusal.unless(
                matches(name, NAME),
                "a " + what
                        + "'s name is 1 to 64 letters, digits, dots, dashes or underscores, and starts with a letter or digit");
    }

    private static boolean matches(@Nullable String text, String pattern) {
        return text != null && text.matches(pattern);
    }
}
