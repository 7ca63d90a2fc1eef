package dev.switchyard.core.impact;

import java.math.BigDecimal;
import java.util.List;

/**
 * What another computation does to all the rows that were compared. Amounts are the rows' values, added up.
 *
 * @param movers by meter, the few tenants whose amounts change most, largest first
 */
public record Impact(List<Impact.Meter> summary, List<Impact.Mover> movers) {
    /** @param differing how many of the rows */
    public record Meter(String meter, long rows, long differing, BigDecimal before, BigDecimal after) {}

    /** @param rows how many of the tenant's differ */
    public record Mover(String tenant, String meter, long rows, BigDecimal change) {}
}
