package dev.switchyard.core.control;

import dev.switchyard.protocol.Acks;
import org.jspecify.annotations.Nullable;

/**
 * What a token allows. An operator may also ingest and read.
 *
 * @param name the token's name, for the audit trail
 * @param tenant for a reader, the only tenant that it may see; null for all
 * @param acks what its events over HTTP get unless the request says; null for judged, so that release 0.6 can read it
 */
public record Grant(
        String name,
        Role role,
        @Nullable String tenant,
        @Nullable Acks acks) {
    public Grant(String name, Role role, @Nullable String tenant) {
        this(name, role, tenant, null);
    }

    public enum Role {
        INGEST,
        READ,
        OPERATE
    }

    public boolean allows(Role needed) {
        return role == needed || role == Role.OPERATE;
    }
}
