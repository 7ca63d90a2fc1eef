package dev.switchyard.connectors;

import dev.switchyard.client.ClientBuilder;
import dev.switchyard.protocol.Acks;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command that sends events wants them taken. */
public final class SendOptions {
    @Option(names = "--backfill", description = "Bill events that are too late, and never counted, as adjustments.")
    private boolean backfill;

    @Option(
            names = "--acks",
            paramLabel = "stored|judged",
            description =
                    "With stored, go on once an event is on disk, so that no slow log holds up the others. Duplicates are"
                            + " then not reported, and of two that differ either may win. A backfill is always judged. Default: judged.")
    private Acks acks = Acks.JUDGED;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "With --acks stored, prefer nodes of this zone, unless they are clearly slower.")
    private @Nullable String zone;

    ClientBuilder applyTo(ClientBuilder client) {
        return client.backfill(backfill).storedAcks(acks == Acks.STORED).zone(zone);
    }
}
