package dev.switchyard.cli.load;

import dev.switchyard.cli.Failure;
import dev.switchyard.load.LoadPlan.Via;
import dev.switchyard.load.generate.Shape.Fields;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What {@code --load NAME} stands for, as changes to Meterline's load. An option that is given wins over it. Shares are
 * in percent.
 */
final class NamedLoad {
    static final NamedLoad METERLINE = new NamedLoad("meterline", load -> {});
    static final NamedLoad BARE = new NamedLoad("bare", NamedLoad::bare);

    /** The held-out loads show whether a gain carries over to other traffic. Never profile or tune on them. */
    private static final List<NamedLoad> ALL = List.of(
            METERLINE,
            new NamedLoad("small-senders", NamedLoad::smallSenders),
            new NamedLoad("single-events", NamedLoad::singleEvents),
            new NamedLoad("huge-tenant", NamedLoad::hugeTenant),
            BARE,
            new NamedLoad("held-out-large", NamedLoad::heldOutLarge),
            new NamedLoad("held-out-small", NamedLoad::heldOutSmall));

    final String name;
    Via via = Via.HTTP;
    long rate = 1_000_000;
    long seed = 1;
    Fields fields = Fields.REGULAR;
    int sources = 4000;
    int tenants = 40_000;
    int meters = 4;
    int decimals = 3;
    double late = 2;
    double tooLate;
    double repeated;
    double gzipped;
    double huge;
    double burst = 1;
    int readsPerS = 200;

    @Nullable
    Integer connections;

    @Nullable
    String batch;

    private NamedLoad(String name, Consumer<NamedLoad> changes) {
        this.name = name;
        changes.accept(this);
    }

    static NamedLoad parse(String name) {
        return ALL.stream()
                .filter(load -> load.name.equals(name))
                .findAny()
                .orElseThrow(() -> Failure.wrongCall("--load is one of "
                        + ALL.stream().map(load -> load.name).collect(Collectors.joining(", "))));
    }

    private void smallSenders() {
        rate = 200_000;
        fields = Fields.VARYING;
        tenants = 400_000;
        late = 25;
        tooLate = 2;
        repeated = 2;
        gzipped = 30;
        connections = 4000;
        batch = "1-60";
    }

    private void singleEvents() {
        rate = 20_000;
        batch = "1";
        readsPerS = 0;
    }

    private void hugeTenant() {
        rate = 200_000;
        huge = 60;
        burst = 5;
    }

    private void bare() {
        via = Via.CLIENT;
        rate = 0;
        fields = Fields.BARE;
        sources = 16;
        decimals = 0;
        readsPerS = 0;
    }

    private void heldOutLarge() {
        seed = 7_368_787;
        fields = Fields.REGULAR_HELD_OUT;
        sources = 900;
        tenants = 30_000;
        meters = 6;
        decimals = 2;
        late = 3;
        repeated = 0.2;
        batch = "200-1600";
    }

    private void heldOutSmall() {
        smallSenders();
        seed = 15_485_863;
        sources = 9000;
        tenants = 250_000;
        meters = 6;
        decimals = 5;
        late = 15;
        tooLate = 3;
        repeated = 3;
        gzipped = 40;
        connections = 3000;
        batch = "5-45";
    }
}
