package dev.switchyard.simulator;

import java.util.Arrays;
import java.util.Optional;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.MethodFilter;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** For {@code mistakes.py}: runs tests and seeds in the order given, and prints the first that fails. */
public final class FirstFailure {
    private FirstFailure() {}

    /** @param args each a seed, a class such as {@code core.feed.FeedTest}, or that with {@code #} and a method */
    public static void main(String[] args) {
        Arrays.stream(args)
                .map(each -> each.matches("\\d+") ? ofSeed(each) : ofTest(each.split("#", 2)))
                .flatMap(Optional::stream)
                .findFirst()
                .ifPresent(failure -> System.out.println("FAILED " + failure));
        System.exit(0);
    }

    private static Optional<String> ofSeed(String seed) {
        return Optional.ofNullable(Simulator.run(Long.parseLong(seed)).failure())
                .map(cause -> seed + ": " + cause);
    }

    private static Optional<String> ofTest(String[] name) {
        SummaryGeneratingListener listener = new SummaryGeneratingListener();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(DiscoverySelectors.selectClass("dev.switchyard." + name[0]))
                                .filters(
                                        TagFilter.excludeTags("long"),
                                        MethodFilter.includeMethodNamePatterns(
                                                name.length > 1 ? ".*#" + name[1] : ".*"))
                                // A mistake may loop for ever.
                                .configurationParameter("junit.jupiter.execution.timeout.default", "2 m")
                                .configurationParameter(
                                        "junit.jupiter.execution.timeout.thread.mode.default", "SEPARATE_THREAD")
                                .build(),
                        listener);
        return listener.getSummary().getFailures().stream().findFirst().map(failure -> {
            MethodSource method =
                    (MethodSource) failure.getTestIdentifier().getSource().orElseThrow();
            return name[0] + "#" + method.getMethodName() + ": " + failure.getException();
        });
    }
}
