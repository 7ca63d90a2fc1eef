package dev.switchyard.core.control;

import dev.switchyard.core.control.cluster.ArchiveUrl;
import dev.switchyard.core.control.cluster.Births;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Placement;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.core.control.cluster.Roster.Seat;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Widths;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes to nodes, tokens and retention. */
final class ClusterRules {
    private static final int MOST_LAST_BACKUP_CHARS = 32_768;

    /** A founder that first starts later may do so in an upgrade, which only the operator may finalize. */
    private static final long FOUNDING_S = 300;

    private static final int MAX_TOKENS = 10_000;

    private final ControlState state;
    private final String actor;

    ClusterRules(ControlState state, String actor) {
        this.state = state;
        this.actor = actor;
    }

    Outcome decide(Command command, @Nullable String objection) {
        if (command instanceof Command.CreateToken create) {
            return createToken(create);
        } else if (command instanceof Command.RevokeToken revoke) {
            return revokeToken(revoke.name());
        } else if (command instanceof Command.SetRetention retention) {
            Refusal.ifAny(objection);
            return setRetention(retention);
        } else if (command instanceof Command.Drain drain) {
            return drain(drain.node(), true);
        } else if (command instanceof Command.Undrain undrain) {
            return drain(undrain.node(), false);
        } else if (command instanceof Command.RemoveNode remove) {
            return remove(remove.node(), objection);
        } else if (command instanceof Command.ReplaceAfter after) {
            return replaceAfter(after.seconds());
        } else if (command instanceof Command.Close) {
            return close();
        } else if (command instanceof Command.LastBackups backups) {
            if (backups.added() != null) {
                addLastBackup(backups.added());
            }
            return Outcome.done(
                    "`reopen` marks these backups as outdated", Map.of("files", state.config.lastBackups()));
        } else if (command instanceof Command.Reopen reopen) {
            return reopen(Objects.requireNonNullElse(reopen.givenUp(), List.of()));
        } else if (command instanceof Command.OpenRestored) {
            Routing routing = state.timeline.routing();
            return setClosed(routing.closed() && !routing.neverOpened());
        } else if (command instanceof Command.Widen widen) {
            return widen(widen.widths());
        } else if (command instanceof Command.FinalizeUpgrade upgrade) {
            return raiseVersion(upgrade.clusterVersion(), objection);
        } else if (command instanceof Command.ConfirmTime confirmed) {
            Refusal.ifAny(objection);
            state.note(actor, "confirm_time", confirmed.time().toString(), null);
            return Outcome.done("log time now follows the nodes' clocks", Map.of("time", confirmed.time()));
        }
        // The node itself has opened its gate by now, since control may have been waiting behind it.
        Command.DeclareCurrent declared = (Command.DeclareCurrent) command;
        String detail =
                declared.node() + ", for " + (declared.group() == null ? "every waiting group" : declared.group());
        state.note(actor, "declare_current", detail, null);
        return Outcome.done(detail, Map.of());
    }

    void join(List<Member> members, int sharedVersion) {
        Roster before = state.roster;
        state.roster = before.withSeats(seats -> members.forEach(
                member -> seats.put(member.name(), new Seat(member, true, before.draining(member.name())))));
        for (Member member : members) {
            if (!before.members(List.of(member.name())).contains(member)) {
                state.note(actor, "node_join", member.name() + " at " + member.host() + ":" + member.port(), null);
            }
        }
        boolean justFounded = !allStarted(before)
                && allStarted(state.roster)
                && state.timeS() - state.timeline.tickFromS(0) <= FOUNDING_S;
        if (justFounded && sharedVersion > state.timeline.routing().clusterVersion()) {
            state.timeline = state.timeline.withClusterVersion(sharedVersion, state.settings);
        }
    }

    private static boolean allStarted(Roster roster) {
        return roster.seats().values().stream().allMatch(Seat::started);
    }

    void move(Change.Moves moves) {
        Roster before = state.roster;
        state.roster = before.withMoves(moves.begun(), moves.ended());
        new TreeMap<>(moves.ended()).forEach((group, nodes) -> {
            if (!nodes.containsAll(before.nodesOf(group))) {
                state.note(actor, "replica_move", group + " from " + before.nodesOf(group) + " to " + nodes, null);
            }
        });
    }

    void split(Change.Split split) {
        state.timeline = state.timeline.withSplit(state.settings);
        Epoch epoch = state.timeline.routing().newest();
        state.roster = state.roster.withBirths(new Births(Objects.requireNonNull(epoch.logs()), split.processes()));
        state.note(
                actor, "log_split", epoch.logCount(state.settings) + " logs now carry the partitions", epoch.number());
    }

    Outcome widen(Map<Integer, Integer> more) {
        Widths before = state.timeline.routing().widths();
        Widths after = before.with(more, state.settings.ledgerShards(), state.timeS());
        String detail = after.ever().size() + " buckets of large tenants are spread over more logs";
        if (!after.equals(before)) {
            Refusal.unless(
                    state.timeS() > before.sinceS(), "buckets have been widened at this tick already; try again");
            state.timeline = state.timeline.withWidths(after, state.settings);
            state.note(actor, "widen", detail, state.timeline.routing().newestNumber());
        }
        return Outcome.done(detail, Map.of("wide_buckets", after.ever().size()));
    }

    private void addLastBackup(String file) {
        Routing routing = state.timeline.routing();
        Refusal.unless(routing.clusterVersion() >= ClusterVersion.SECOND, "first run `switchyard upgrade finalize`");
        Refusal.unless(routing.closed() && !routing.neverOpened(), "the cluster is not closed for a planned move");
        List<String> files = Stream.concat(state.config.lastBackups().stream(), Stream.of(file))
                .distinct()
                .toList();
        Refusal.unless(
                files.stream().mapToInt(String::length).sum() <= MOST_LAST_BACKUP_CHARS,
                "the closed cluster has too many backups to keep track of; use the name of an earlier one");
        state.config = state.config.withLastBackups(files);
    }

    private Outcome close() {
        return new InboxRules(state).beginClosing(actor)
                ? Outcome.done("the cluster closes once its stored events are delivered", Map.of("closed", false))
                : setClosed(true);
    }

    private Outcome reopen(List<String> givenUp) {
        Refusal.unless(
                !state.timeline.routing().neverOpened() || !Past.NONE.equals(state.config.past()),
                "a restore has begun, and opens the cluster as soon as no resend can count twice; run it again, or found another cluster");
        List<String> files = state.config.lastBackups();
        Refusal.unless(
                givenUp.containsAll(files),
                "--nothing-lost would still believe " + String.join(" and ", files)
                        + "; `switchyard reopen` sees to that");
        state.config = files.isEmpty() ? state.config : state.config.withLastBackups(List.of());
        new InboxRules(state).cancelClosing();
        return setClosed(false);
    }

    Outcome setClosed(boolean closed) {
        String detail = closed ? "the cluster is closed to events" : "the cluster takes events";
        if (state.timeline.routing().closed() != closed) {
            state.timeline = state.timeline.withClosed(closed, state.settings);
            state.note(
                    actor,
                    closed ? "close" : "reopen",
                    detail,
                    state.timeline.routing().newestNumber());
        }
        return Outcome.done(detail, Map.of("closed", closed));
    }

    private Outcome raiseVersion(int version, @Nullable String objection) {
        if (version > state.timeline.routing().clusterVersion()) {
            Refusal.ifAny(objection);
            state.timeline = state.timeline.withClusterVersion(version, state.settings);
            state.note(
                    actor,
                    "upgrade",
                    "to cluster version " + version,
                    state.timeline.routing().newestNumber());
        }
        int active = state.timeline.routing().clusterVersion();
        return Outcome.done("the cluster is at version " + active, Map.of("cluster_version", active));
    }

    private Outcome createToken(Command.CreateToken create) {
        Grant grant = new Grant(create.name(), create.role(), create.tenant(), create.acks());
        Map<String, Grant> tokens = new TreeMap<>(state.config.tokens());
        if (!grant.equals(tokens.get(create.sha256()))) {
            Refusal.unless(
                    tokens.values().stream().noneMatch(other -> other.name().equals(grant.name())),
                    "a token named " + grant.name() + " exists; revoke it, or pick another name");
            Refusal.unless(!tokens.containsKey(create.sha256()), "that token exists under another name");
            Refusal.unless(tokens.size() < MAX_TOKENS, "there are " + MAX_TOKENS + " tokens already; revoke some");
            tokens.put(create.sha256(), grant);
            state.config = state.config.withTokens(tokens);
            String scope = grant.tenant() == null ? "" : " for tenant " + grant.tenant();
            String acks = grant.acks() == null ? "" : " with stored acks";
            state.note(actor, "token_create", grant.name() + " (" + grant.role() + scope + acks + ")", null);
        }
        return Outcome.done("the token " + grant.name() + " is valid", grant);
    }

    private Outcome revokeToken(String name) {
        Map<String, Grant> tokens = new TreeMap<>(state.config.tokens());
        boolean known = tokens.values().removeIf(grant -> grant.name().equals(name));
        // A mistyped name must not look like a leaked token made safe.
        Refusal.unless(
                known || state.hasLeft(Departure.TOKEN, name), "no token is named " + name + "; status lists them");
        if (known) {
            Refusal.unless(
                    tokens.values().stream().anyMatch(grant -> grant.role() == Grant.Role.OPERATE),
                    name + " is the last operator token; create another first");
            state.config = state.config.withTokens(tokens);
            Departure.TOKEN.note(state, actor, name);
        }
        return Outcome.done("the token " + name + " is revoked", Map.of("name", name));
    }

    private Outcome setRetention(Command.SetRetention change) {
        Retention before = state.config.retention();
        Map<Long, Long> windowsS = new TreeMap<>(before.windowsS());
        windowsS.putAll(change.windowsS());
        windowsS.values().removeIf(keptS -> keptS == 0);
        String archive = change.archive() == null ? before.archive() : change.archive();
        Long archiveS = change.archiveS() == null ? before.archiveS() : change.archiveS();
        Retention retention = new Retention(
                Objects.requireNonNullElse(change.logS(), before.logS()),
                windowsS,
                Objects.requireNonNullElse(change.rememberS(), before.rememberS()),
                change.rememberS() != null && before.rememberSetBy() == Retention.SetBy.UPGRADE
                        ? Retention.SetBy.OPERATOR
                        : before.rememberSetBy(),
                ArchiveUrl.OFF.equals(archive) ? null : archive,
                Objects.equals(archiveS, 0L) ? null : archiveS);
        String detail = "the log is kept for " + Durations.format(retention.logS())
                + state.settings.windowsS().stream()
                        .map(sizeS -> ", " + Durations.format(sizeS) + " windows for "
                                + Optional.ofNullable(windowsS.get(sizeS))
                                        .map(Durations::format)
                                        .orElse("ever"))
                        .collect(Collectors.joining())
                + (change.rememberS() == null ? "" : ", identities for " + Durations.format(retention.rememberS()))
                + (change.archive() == null && change.archiveS() == null ? "" : describeArchive(retention));
        if (!retention.equals(before)) {
            state.config = state.config.withRetention(retention);
            state.note(actor, "set_retention", detail, null);
        }
        return Outcome.done(detail, retention);
    }

    private static String describeArchive(Retention retention) {
        Long keptS = retention.archiveS();
        return retention.archive() == null
                ? ", and there is no archive"
                : ", events in " + retention.archive() + " for " + (keptS == null ? "ever" : Durations.format(keptS));
    }

    void fitRemember(long keepableS) {
        Retention before = state.config.retention();
        if (before.rememberSetBy() != Retention.SetBy.OLDER_RELEASE) {
            return;
        }
        long rememberS = Math.min(before.rememberS(), Math.max(keepableS, state.settings.latenessS()));
        Retention.SetBy setBy = rememberS < before.rememberS() ? Retention.SetBy.UPGRADE : Retention.SetBy.OPERATOR;
        state.config = state.config.withRetention(
                new Retention(before.logS(), before.windowsS(), rememberS, setBy, before.archive(), before.archiveS()));
        if (setBy == Retention.SetBy.UPGRADE) {
            state.note(
                    actor,
                    "set_retention",
                    "identities are kept for %s, since the nodes have no room for %s"
                            .formatted(Durations.format(rememberS), Durations.format(before.rememberS())),
                    null);
        }
    }

    private Outcome drain(String node, boolean draining) {
        Seat seat = state.roster.seats().get(node);
        if (seat == null) {
            throw Refusal.because("no node is named " + node + "; status lists them");
        }
        long others = state.roster.seats().values().stream()
                .filter(other -> !other.draining() && !other.equals(seat))
                .count();
        Refusal.unless(!draining || others > 0, "every other node is draining; undrain one first");
        if (seat.draining() != draining) {
            state.roster =
                    state.roster.withSeats(seats -> seats.put(node, new Seat(seat.member(), seat.started(), draining)));
            state.note(actor, draining ? "drain" : "undrain", node, null);
        }
        String message = others >= Placement.REPLICAS
                ? node + " is giving up its replicas; status shows how many are left"
                : node + " is giving up its leaders; it keeps its replicas, since no other node can take them";
        return Outcome.done(
                draining ? message : node + " takes replicas and leaders again",
                Map.of("node", node, "draining", draining));
    }

    private Outcome remove(String node, @Nullable String objection) {
        Roster roster = state.roster;
        boolean known = roster.seats().containsKey(node);
        Refusal.unless(
                known || state.hasLeft(Departure.NODE, node), "no node is named " + node + "; status lists them");
        if (known) {
            Refusal.unless(
                    roster.groupsOn(node).isEmpty()
                            && roster.moves().values().stream().noneMatch(goal -> goal.contains(node)),
                    node + " holds replicas; drain it, with three other nodes up, and wait until status shows none");
            Refusal.ifAny(objection);
            state.roster = roster.withSeats(seats -> seats.remove(node));
            Departure.NODE.note(state, actor, node);
        }
        return Outcome.done(node + " is removed", Map.of("node", node));
    }

    private Outcome replaceAfter(long seconds) {
        String detail = "a node's replicas are replaced once it has been down for " + Durations.format(seconds);
        if (seconds != state.roster.replaceAfterS()) {
            state.roster = state.roster.withReplaceAfter(seconds);
            state.note(actor, "replace_after", detail, null);
        }
        return Outcome.done(detail, Map.of("replace_after_s", seconds));
    }
}
