package dev.switchyard.core.block;

import java.math.BigDecimal;
import java.util.AbstractMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One object in an event's {@code rest}. A look-up reads that field's column and nothing else. Any other use makes a copy
 * first, which the job may then change as it likes.
 */
final class FieldMap extends AbstractMap<String, @Nullable Object> {
    static final String VALUE = "value";

    private final Keys keys;
    private final FieldReader[] fields;
    private final int row;
    /** Null unless the object is {@code data} and so has the event's amount. */
    private final @Nullable BlockReader amounts;

    private final int event;
    private final NestedValues nested;
    private @Nullable Map<String, @Nullable Object> copy;

    FieldMap(Keys keys, FieldReader[] fields, int row, @Nullable BlockReader amounts, int event, NestedValues nested) {
        this.nested = nested;
        this.keys = keys;
        this.fields = fields;
        this.row = row;
        this.amounts = amounts;
        this.event = event;
    }

    @Override
    public @Nullable Object get(@Nullable Object key) {
        if (copy != null) {
            return copy.get(key);
        }
        BigDecimal amount = amountAt(key);
        if (amount != null) {
            return amount;
        }
        Keys member = keys.members.get(key);
        return member == null ? null : valueOf(member);
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return copy != null ? copy.containsKey(key) : keys.members.containsKey(key) || amountAt(key) != null;
    }

    @Override
    public @Nullable Object put(String key, @Nullable Object value) {
        return copied().put(key, value);
    }

    @Override
    public Set<Entry<String, @Nullable Object>> entrySet() {
        return copied().entrySet();
    }

    private @Nullable BigDecimal amountAt(@Nullable Object key) {
        return amounts != null && VALUE.equals(key) ? amounts.amountOf(event) : null;
    }

    private @Nullable Object valueOf(Keys member) {
        Object value = member.isObject()
                ? new FieldMap(member, fields, row, null, event, nested)
                : fields[member.field].value(row);
        // By class, since a test for an interface that fails takes a search.
        boolean plain = value instanceof String || value instanceof BigDecimal || value instanceof Boolean;
        return value == null || plain ? value : nested.first(event, member, value);
    }

    private Map<String, @Nullable Object> copied() {
        if (copy == null) {
            Map<String, @Nullable Object> all = new LinkedHashMap<>();
            keys.members.forEach((key, member) -> all.put(key, valueOf(member)));
            BigDecimal amount = amountAt(VALUE);
            if (amount != null) {
                all.put(VALUE, amount);
            }
            copy = all;
        }
        return copy;
    }
}
