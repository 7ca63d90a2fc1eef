package dev.switchyard.server.http;

import dev.switchyard.core.control.Grant;

/** Who may call a route. An operator may call all of them. */
public enum Access {
    PUBLIC("no token"),
    ANY_TOKEN("a token"),
    INGEST("an ingest or operator token"),
    /** Includes readers of one tenant, so the route must use {@link Request#visibleTenant} if it shows any tenant. */
    READ("a read or operator token"),
    READ_ALL("an operator token, or a read token for all tenants"),
    OPERATE("an operator token");

    private final String needs;

    Access(String needs) {
        this.needs = needs;
    }

    public boolean allows(Grant grant) {
        return switch (this) {
            case PUBLIC, ANY_TOKEN -> true;
            case INGEST -> grant.allows(Grant.Role.INGEST);
            case READ -> grant.allows(Grant.Role.READ);
            case READ_ALL -> grant.allows(Grant.Role.READ) && grant.tenant() == null;
            case OPERATE -> grant.allows(Grant.Role.OPERATE);
        };
    }

    String needs() {
        return needs;
    }
}
