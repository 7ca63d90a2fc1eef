package dev.switchyard.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.partition.Fingerprints;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AnyTimeTest {
    private static final long OTHER_TIME_S = 1_000_000;

    @Test
    void anIdentityThatIsOutOfReachIsFoundWithAnotherTimeIfThatIsAskedFor(@TempDir Path folder) throws IOException {
        Model model = new Model(3);
        try (DiskIdentityStore store =
                DiskIdentityStore.open(folder, null, -1, Model.host(() -> Model.ALL_ON_DISK, Runnable::run))) {
            store.load(Runnable::run);
            for (int i = 0; i < 60; i++) {
                Model.apply(model.append(100, true, 5), store);
            }
            Fingerprints asked = Model.fingerprints(model.log.get(0).ids());
            assertThat(Model.count(Model.find(store, asked, OTHER_TIME_S))).isZero();

            asked.add(1, 1);
            long[] times = Model.times(asked.size(), OTHER_TIME_S);
            boolean[] found = new boolean[asked.size()];
            for (var search = store.findAtAnyTime(asked, times, found, null);
                    search != null;
                    search = store.findAtAnyTime(asked, times, found, search)) {
                search.run();
            }

            assertThat(Model.count(found)).isEqualTo(100);
            assertThat(found[100]).isFalse();
        }
    }
}
