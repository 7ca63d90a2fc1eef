package dev.switchyard.server.partition;

import dev.switchyard.core.backup.IdentityTransfer.Page;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.partition.CarriedIdentities;
import dev.switchyard.core.partition.KeySeeds;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.storage.identity.DiskIdentityStore;
import dev.switchyard.storage.identity.IdentityPage;
import dev.switchyard.storage.identity.IdentityPage.Place;
import dev.switchyard.storage.identity.IdentitySnapshot;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** A replica's identities up to one entry, taken on its loop, so that another thread can read a page of them. */
record HeldIdentities(IdentitySnapshot files, List<KeySeeds> keys, long served, int logs, long forgottenThroughS) {
    /** @param index at which a generation has closed */
    static HeldIdentities of(Charter charter, PartitionState state, DiskIdentityStore store, long index) {
        if (store.forgottenThroughS() == Long.MAX_VALUE) {
            throw new RpcException(RpcException.Kind.FAILED, "the log has yet to hear what its cluster inherited");
        }
        KeySeeds own = new KeySeeds(charter.fingerprintKeyHigh(), charter.fingerprintKeyLow());
        List<KeySeeds> keys =
                Stream.concat(Stream.of(own), state.carriedKeys().stream()).toList();
        return new HeldIdentities(
                store.snapshot(index),
                keys,
                state.served(),
                state.routing().logs(charter.settings()),
                store.forgottenThroughS());
    }

    /** Of a page's {@code next}. */
    static Place placeOf(String next) {
        return Place.read(new Decoder(Bytes.of(HexFormat.of().parseHex(next))));
    }

    /** Call it once: it lets the files go. */
    Page page(Place from) {
        try (files) {
            IdentityPage page = files.page(from);
            if (page == null) {
                return new Page(logs, "", forgottenThroughS, new CarriedIdentities(List.of(), 0, 0, Bytes.EMPTY));
            }
            return new Page(
                    logs,
                    HexFormat.of()
                            .formatHex(page.next().write(new Encoder()).bytes().copy()),
                    forgottenThroughS,
                    new CarriedIdentities(keys, page.keepThrough() - served, page.latestS(), page.fingerprints()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
