package dev.switchyard.core.control;

import dev.switchyard.core.control.cluster.MapPatches;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What has changed in the config. Thousands of tokens and retired versions would not fit into one entry.
 *
 * @param changes the newer config, with only the versions, tokens and kept builds that differ
 */
public record ConfigPatch(
        Config changes, List<String> removedVersions, List<String> removedTokens, List<String> removedBuilds) {
    static ConfigPatch between(Config older, Config newer) {
        return new ConfigPatch(
                newer.holding(
                        newer.versions().stream()
                                .filter(version -> !version.equals(older.version(version.name())))
                                .toList(),
                        MapPatches.differing(older.tokens(), newer.tokens()),
                        MapPatches.differing(older.keptBuilds(), newer.keptBuilds())),
                MapPatches.removed(byName(older.versions()), byName(newer.versions())),
                MapPatches.removed(older.tokens(), newer.tokens()),
                MapPatches.removed(older.keptBuilds(), newer.keptBuilds()));
    }

    Config appliedTo(Config older) {
        Map<String, JobVersion> versions = byName(older.versions());
        versions.putAll(byName(changes.versions()));
        removedVersions.forEach(versions::remove);
        return changes.holding(
                List.copyOf(versions.values()),
                MapPatches.overlaid(older.tokens(), changes.tokens(), removedTokens),
                MapPatches.overlaid(older.keptBuilds(), changes.keptBuilds(), removedBuilds));
    }

    private static Map<String, JobVersion> byName(List<JobVersion> versions) {
        Map<String, JobVersion> byName = new LinkedHashMap<>();
        versions.forEach(version -> byName.put(version.name(), version));
        return byName;
    }
}
