package dev.switchyard.job;

import dev.switchyard.job.internal.Labels;
import java.util.Objects;

/**
 * One type of event that sets a {@linkplain Meter#level level}. One version may start a key and another must see it stop,
 * so a cluster refuses a build that gives a level other sources than it has had.
 *
 * @param meter the level's name
 * @param type as {@link Event#meter} gives it
 * @param fields says where the key and the amount come from, such as {@code "vm_id, vcpus"}. It is only compared.
 */
public record LevelSource(String meter, String type, String fields) {
    public LevelSource {
        Labels.name("a level", meter);
        Objects.requireNonNull(type, "type");
        Objects.requireNonNull(fields, "fields");
    }
}
