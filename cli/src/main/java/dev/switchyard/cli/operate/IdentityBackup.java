package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.backup.IdentityTransfer.Page;
import dev.switchyard.protocol.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Copies the identities of a cluster that is closed to events into its backup. */
final class IdentityBackup {
    /** @param leftS that of the log's last page */
    private record Cursor(int log, String query, long leftS) {}

    private IdentityBackup() {}

    /** The oldest of all logs come first, so that the next cluster can forget them in that order. Returns how many it wrote. */
    static long append(ClusterApi api, long historyBytes, OutputStream out) throws IOException {
        int logs = page(api, 0, "").logs();
        Queue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(Cursor::leftS));
        for (int log = 0; log < logs; log++) {
            cursors.add(new Cursor(log, "", Long.MIN_VALUE));
        }
        long count = 0;
        long forgottenThroughS = 0;
        for (Cursor cursor = cursors.poll(); cursor != null; cursor = cursors.poll()) {
            Page page = page(api, cursor.log, cursor.query);
            // Logs go on forgetting meanwhile.
            forgottenThroughS = Math.max(forgottenThroughS, page.forgottenThroughS());
            if (!page.next().isEmpty()) {
                IdentityTrailer.writePiece(cursor.log, page.identities(), out);
                count += page.identities().count();
                cursors.add(new Cursor(
                        cursor.log, "&from=" + page.next(), page.identities().leftS()));
            }
        }
        IdentityTrailer.writeFooter(historyBytes, logs, forgottenThroughS, out);
        return count;
    }

    private static Page page(ClusterApi api, int log, String query) {
        try {
            return Page.decode(Bytes.of(api.getBytes("/v1/backup/identities?log=" + log + query)));
        } catch (ApiException e) {
            throw e.status() == HttpURLConnection.HTTP_FORBIDDEN
                    ? Failure.refused("a closed cluster's backup holds its identities, which need an operator's token")
                    : e;
        }
    }
}
