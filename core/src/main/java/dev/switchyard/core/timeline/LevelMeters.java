package dev.switchyard.core.timeline;

import java.util.List;

/**
 * Says which levels a version's new build defines. It travels in an epoch, so that the ledger and every backup have it.
 * A build has one only if it, or the one that it replaces, defines any.
 *
 * @param fromS when the version took the build; 0 if the cluster had yet to take its first event
 * @param meters in order
 */
public record LevelMeters(String version, String build, long fromS, List<String> meters) {}
