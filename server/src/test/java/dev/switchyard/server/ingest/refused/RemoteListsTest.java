package dev.switchyard.server.ingest.refused;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.transport.RpcException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemoteListsTest {
    @ParameterizedTest
    @CsvSource({"NO_REPLY, false", "UNREACHABLE, true"})
    void aLeaderThatIsStillIndexingIsAskedAgainButALogWithNoLeaderIsNot(RpcException.Kind first, boolean fails) {
        AtomicInteger calls = new AtomicInteger();
        RemoteLists lists = new RemoteLists((group, method, timeout, body) -> calls.getAndIncrement() == 0
                ? CompletableFuture.failedFuture(new RpcException(first, "time has run out"))
                : CompletableFuture.completedFuture(RefusalPage.EMPTY.encode()));

        CompletableFuture<RefusalPage> page = lists.page(0, new RefusalQuery(RefusalList.LATE, null, null, 1, 1, 1));

        assertThat(page).isDone();
        assertThat(page.isCompletedExceptionally()).isEqualTo(fails);
    }
}
