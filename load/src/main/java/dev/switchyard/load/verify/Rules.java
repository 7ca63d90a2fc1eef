package dev.switchyard.load.verify;

import dev.switchyard.load.generate.Population;
import dev.switchyard.protocol.Settings;
import java.math.BigDecimal;
import java.util.Map;

/**
 * All that the verifier assumes.
 *
 * @param scales by what each job version multiplies values; 1 for a version that is absent. It grows as versions are deployed.
 */
public record Rules(Settings settings, Population population, Map<String, BigDecimal> scales) {}
