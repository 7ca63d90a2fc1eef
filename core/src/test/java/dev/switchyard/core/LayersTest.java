package dev.switchyard.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class LayersTest {
    private static final String CORE = "dev.switchyard.core";

    /** From the bottom up. A package belongs to the longest of these that holds it. */
    private static final List<String> LAYERS = List.of(
            "timeline",
            "rows",
            "block",
            "spill",
            "impact",
            "adjustment",
            "refusal",
            "partition",
            "worker",
            "revision",
            "ledger.reply",
            "backfill",
            "control",
            "inbox",
            "backup",
            "level",
            "invoice",
            "ledger",
            "feed",
            "archive",
            "restore",
            "listing",
            "restate");

    @Test
    void noPackageDependsOnOneAboveIt() {
        List<String> upward = new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS).importPackages(CORE).stream()
                        .flatMap(each -> each.getDirectDependenciesFromSelf().stream())
                        .filter(use -> layerOf(use.getTargetClass()) > layerOf(use.getOriginClass()))
                        .map(Dependency::getDescription)
                        .toList();

        assertThat(upward).isEmpty();
    }

    private static int layerOf(JavaClass type) {
        if (!type.getPackageName().startsWith(CORE + ".")) {
            return -1;
        }
        return LAYERS.indexOf(LAYERS.stream()
                .filter(layer -> (type.getPackageName() + ".").startsWith(CORE + "." + layer + "."))
                .max(Comparator.comparingInt(String::length))
                .orElseThrow(() -> new AssertionError("give " + type.getPackageName() + " a place among the layers")));
    }
}
