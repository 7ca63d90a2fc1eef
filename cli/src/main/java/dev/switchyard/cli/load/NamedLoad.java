package dev.switchyard.cli.load;

import dev.switchyard.cli.Failure;
import dev.switchyard.load.LoadPlan.Via;
import dev.switchyard.load.generate.Shape.Fields;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What {@code --load NAME} stands for. An option that is given wins over it. Shares are in percent. */
enum NamedLoad {
    METERLINE(Via.HTTP, 1_000_000, Fields.REGULAR, 4000, 40_000),
    SMALL_SENDERS(Via.HTTP, 200_000, Fields.VARYING, 4000, 400_000),
    HUGE_TENANT(Via.HTTP, 200_000, Fields.REGULAR, 4000, 40_000),
    BARE(Via.CLIENT, 0, Fields.BARE, 16, 40_000);

    final Via via;
    final long rate;
    final Fields fields;
    final int sources;
    final int tenants;

    NamedLoad(Via via, long rate, Fields fields, int sources, int tenants) {
        this.via = via;
        this.rate = rate;
        this.fields = fields;
        this.sources = sources;
        this.tenants = tenants;
    }

    static NamedLoad parse(String name) {
        return Arrays.stream(values())
                .filter(load -> load.toString().equals(name))
                .findAny()
                .orElseThrow(() -> Failure.wrongCall("--load is one of "
                        + Arrays.stream(values()).map(NamedLoad::toString).collect(Collectors.joining(", "))));
    }

    double late() {
        return this == SMALL_SENDERS ? 25 : 2;
    }

    double gzipped() {
        return this == SMALL_SENDERS ? 30 : 0;
    }

    double huge() {
        return this == HUGE_TENANT ? 60 : 0;
    }

    double burst() {
        return this == HUGE_TENANT ? 5 : 1;
    }

    int connections() {
        return this == SMALL_SENDERS ? 4000 : 256;
    }

    @Nullable
    String batch() {
        return this == SMALL_SENDERS ? "10-60" : null;
    }

    int decimals() {
        return this == BARE ? 0 : 3;
    }

    int readsPerS() {
        return this == BARE ? 0 : 20;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
