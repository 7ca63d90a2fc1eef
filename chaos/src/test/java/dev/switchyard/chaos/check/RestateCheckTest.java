package dev.switchyard.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.History;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Adds a restatement that never happened to the record of a real run. */
class RestateCheckTest {
    @Test
    void aRestatementThatIsDoneAndHasChangedNothingIsCaught() throws IOException {
        assertThat(checkWith(Entry.Result.DONE).broken()).containsOnlyKeys(Promise.RESTATED);
    }

    @Test
    void oneThatIsInDoubtNeedNotShow() throws IOException {
        assertThat(checkWith(Entry.Result.UNKNOWN).broken()).isEmpty();
    }

    private static Report checkWith(Entry.Result result) throws IOException {
        List<Entry> record = new ArrayList<>(History.read(Path.of("src/test/resources/meters.jsonl.gz")));
        record.add(new Entry.Scale("sevenfold", BigDecimal.valueOf(7)));
        record.add(new Entry.Restate(new Entry.Span(0, 1), new Window(Long.MAX_VALUE, 0), "sevenfold", result, ""));
        return Checker.check(record);
    }
}
