package dev.switchyard.client;

import dev.switchyard.protocol.Encoder;

/** A tenant, meter and source, checked and encoded once for any number of events. Threads may share it. */
public final class Series {
    final byte[] encoded;

    /** How many of those bytes are the tenant and the meter. */
    final int seriesLength;

    private Series(byte[] encoded, int seriesLength) {
        this.encoded = encoded;
        this.seriesLength = seriesLength;
    }

    /** Throws {@link IllegalArgumentException} if a name is empty, too long or not Unicode. */
    public static Series of(String tenant, String meter, String source) {
        Encoder names = new Encoder().putBytes(Names.encode("tenant", tenant)).putBytes(Names.encode("meter", meter));
        int seriesLength = names.size();
        return new Series(names.putBytes(Names.encode("source", source)).bytes().copy(), seriesLength);
    }
}
