package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Table;
import dev.switchyard.client.api.LateEvents;
import picocli.CommandLine.Command;

@Command(
        name = "late",
        description = "List the events that were refused as too late, and have not been billed since.",
        subcommands = LateBillCommand.class)
public final class LateCommand extends RefusalListCommand {
    @Override
    public Integer call() {
        JsonNode json = fetchLate();
        LateEvents page = Operator.convert(json, LateEvents.class);
        Table table = new Table("TENANT", "METER", "SOURCE", "ID", "TIME", "VALUE", "REFUSED AT", "HAD COUNTED");
        for (LateEvents.Event event : page.events()) {
            table.row(
                    event.tenant(),
                    event.meter(),
                    event.source(),
                    event.id(),
                    event.time(),
                    event.value(),
                    event.refusedAt(),
                    event.mayHaveCounted() ? "perhaps" : "no");
        }
        out.result(json, page.events().isEmpty() ? "No late events are stored." : table.toString());
        noteWhatIsLeftOut(page.next(), page.dropped(), page.missingNodes());
        return 0;
    }
}
