package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Table;
import dev.switchyard.client.api.RefusedEvents;
import picocli.CommandLine.Command;

@Command(name = "refused", description = "List the events that were refused as invalid or too early.")
public final class RefusedCommand extends RefusalListCommand {
    @Override
    public Integer call() {
        JsonNode json = fetch("/v1/refused-events");
        RefusedEvents page = Operator.convert(json, RefusedEvents.class);
        Table table = new Table("TENANT", "METER", "SOURCE", "ID", "TIME", "REFUSED AT", "REASON", "DETAIL");
        for (RefusedEvents.Event event : page.events()) {
            table.row(
                    event.tenant(),
                    event.meter(),
                    event.source(),
                    event.id(),
                    event.time(),
                    event.refusedAt(),
                    event.reason(),
                    event.detail());
        }
        out.result(json, page.events().isEmpty() ? "No invalid or too-early events are stored." : table.toString());
        noteWhatIsLeftOut(page.next(), page.dropped(), page.missingNodes());
        return 0;
    }
}
