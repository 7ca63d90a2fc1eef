import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.LevelSource;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import java.math.BigDecimal;
import java.util.Set;

/** Reads the value of every event, even of a stop that has none. */
public final class Stops implements Job {
    @Override
    public Set<LevelSource> levels() {
        return Set.of(new LevelSource("vcpu_seconds", "vm", "stopped, value"));
    }

    @Override
    public void process(Event event, Meters meters) {
        BigDecimal vcpus = event.value();
        meters.setLevel(Meter.level("vcpu_seconds"), "a", event.data().containsKey("stopped") ? BigDecimal.ZERO : vcpus);
    }
}
