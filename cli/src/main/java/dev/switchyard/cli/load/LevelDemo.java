package dev.switchyard.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.Usage;
import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** A machine that starts before the demo's ramps, stops after them, and sends nothing between. */
record LevelDemo(ScratchCluster cluster, Consumer<String> say) {
    static final String DEFINITION = """
            {"name": "vcpu_seconds", "type": "vm", "aggregate": "level", "key": "vm_id", "value": "vcpus"}""";

    private static final int VCPUS = 4;

    record Bill(long seconds, BigDecimal vcpuSeconds, boolean exact) {}

    /** Returns when it started. */
    Instant start() {
        cluster.run(new Command.Patch("v1", null, Map.of("meters", "[" + DEFINITION + "]"), null));
        say.accept("A machine with " + VCPUS + " vCPUs starts. It will send nothing more until it stops.");
        return send(VCPUS);
    }

    Instant stop() {
        say.accept("The machine stops.");
        return send(0);
    }

    private Instant send(int vcpus) {
        Instant time = Instant.ofEpochSecond(Instant.now().getEpochSecond());
        cluster.api()
                .post(
                        "/v1/events",
                        GuardDemo.event("vm", time, Map.of("vm_id", "vm-1", "vcpus", vcpus)),
                        JsonNode.class);
        return time;
    }

    Bill bill(Instant started, Instant stopped, long sizeS) {
        Instant from = Instant.ofEpochSecond(
                Window.containing(sizeS, started.getEpochSecond()).startS());
        Instant to = Instant.ofEpochSecond(
                Window.containing(sizeS, stopped.getEpochSecond()).endS());
        Usage usage = cluster.api().usage(GuardDemo.TENANT, sizeS, from, to);
        BigDecimal billed = Objects.requireNonNullElse(usage.totals(), List.<Usage.MeterTotal>of()).stream()
                .filter(total -> total.meter().equals("vcpu_seconds"))
                .map(total -> Objects.requireNonNull(total.value()))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        long seconds = Duration.between(started, stopped).toSeconds();
        say.accept("The machine ran for %d s, through both ramps and the crash, and is billed %s vCPU-seconds."
                .formatted(seconds, billed.toPlainString()));
        return new Bill(seconds, billed, usage.sealed() && billed.compareTo(BigDecimal.valueOf(VCPUS * seconds)) == 0);
    }
}
