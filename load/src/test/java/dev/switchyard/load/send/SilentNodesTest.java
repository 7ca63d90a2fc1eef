package dev.switchyard.load.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SilentNodesTest {
    private final Set<Integer> frozen = new HashSet<>();
    private final CompletableFuture<Void> thaw = new CompletableFuture<>();
    private final List<Integer> probed = new ArrayList<>();
    private final List<Integer> left = new ArrayList<>();
    private final SilentNodes silence = new SilentNodes(3, this::probe, left::add);

    private CompletableFuture<?> probe(int node) {
        probed.add(node);
        return frozen.contains(node) ? thaw : CompletableFuture.completedFuture(null);
    }

    private void pass(int ms) {
        for (int tick = 0; tick < ms / SilentNodes.TICK_MS; tick++) {
            silence.tick();
        }
    }

    @Test
    void aFrozenNodeIsLeftWithinASecondAndUsedAgainAWhileAfterItAnswers() {
        frozen.add(0);
        silence.asked(0);
        pass(1000);
        assertThat(left).containsExactly(0);

        pass(20_000);
        assertThat(silence.firstAnswering(0)).isEqualTo(1);
        thaw.complete(null);
        pass(4000);
        assertThat(silence.firstAnswering(0)).isEqualTo(1);
        pass(1000);
        assertThat(silence.firstAnswering(0)).isZero();
        assertThat(left).containsExactly(0);
    }

    @Test
    void aNodeThatWaitsForALogIsNotLeft() {
        silence.asked(0);
        pass(5000);
        assertThat(left).isEmpty();
    }

    @Test
    void noneIsLeftWhileAllAreSilent() {
        frozen.addAll(List.of(0, 1, 2));
        frozen.forEach(silence::asked);
        pass(5000);
        assertThat(left).isEmpty();
    }

    @Test
    void nodesThatAnswerPromptlyAreNotProbed() {
        for (int request = 0; request < 50; request++) {
            silence.asked(0);
            pass(100);
            silence.heard(0);
        }
        assertThat(probed).isEmpty();
    }
}
