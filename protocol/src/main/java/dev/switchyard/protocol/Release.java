package dev.switchyard.protocol;

/** A build's number, as its jars have it, and the {@linkplain ClusterVersion cluster versions} at which it can run. */
public record Release(String number, int oldestVersion, int newestVersion) {
    public static final String NUMBER = "0.7.0";

    /** For tests, since a new cluster rises to the newest version that its founders support. */
    public static final String NEWEST_VERSION_PROPERTY = "switchyard.newestClusterVersion";

    public static final Release THIS = new Release(
            NUMBER, ClusterVersion.OLDEST, Integer.getInteger(NEWEST_VERSION_PROPERTY, ClusterVersion.NEWEST));

    public boolean supports(int clusterVersion) {
        return oldestVersion <= clusterVersion && clusterVersion <= newestVersion;
    }

    public boolean sharesVersionWith(Release other) {
        return oldestVersion <= other.newestVersion && other.oldestVersion <= newestVersion;
    }

    /** For messages. */
    @Override
    public String toString() {
        return "release " + number
                + (oldestVersion == newestVersion
                        ? " (cluster version " + newestVersion + ")"
                        : " (cluster versions " + oldestVersion + " to " + newestVersion + ")");
    }
}
