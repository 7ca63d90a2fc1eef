package dev.switchyard.core.control.leader;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** Certificates are made together and so end together. Then no node can open a connection to another. */
public final class CertificateWarning {
    public static final Duration NOTICE = Duration.ofDays(30);

    private CertificateWarning() {}

    static Optional<String> of(List<Status.Node> nodes, Instant now) {
        List<Status.Node> ending = nodes.stream()
                .filter(node -> node.certificateExpires() != null
                        && node.certificateExpires().isBefore(now.plus(NOTICE)))
                .toList();
        return ending.stream()
                .map(node -> Objects.requireNonNull(node.certificateExpires()))
                .min(Comparator.naturalOrder())
                .map(first ->
                        ("The TLS certificate of %s %s at %s. Run `switchyard certs --renew` and copy each node's "
                                        + "folder to it; a running node takes it up by itself.")
                                .formatted(
                                        ending.stream().map(Status.Node::name).collect(Collectors.joining(", ")),
                                        first.isAfter(now) ? "ends" : "ENDED",
                                        first));
    }
}
