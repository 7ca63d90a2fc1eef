package dev.switchyard.core.control;

import dev.switchyard.core.worker.Build;
import java.util.Map;
import java.util.TreeMap;

/** What a patch with a jar or settings of its own makes of a build. */
public final class PatchedCode {
    private PatchedCode() {}

    public static Build of(Build old, Command.Patch patch, String id) {
        Map<String, String> settings = new TreeMap<>(old.settings());
        patch.settings().forEach((key, value) -> settings.compute(key, (same, was) -> value.isEmpty() ? null : value));
        return new Build(id, patch.jarSha256() != null ? patch.jarSha256() : old.jarSha256(), settings);
    }
}
