package dev.switchyard.core.control.cluster;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where an archive can be: {@code s3://bucket/prefix}, or a folder's absolute path. */
public final class ArchiveUrl {
    public static final String S3 = "s3://";
    /** In a command, in place of a URL. */
    public static final String OFF = "off";

    private static final Pattern VALID =
            Pattern.compile("s3://[A-Za-z0-9][A-Za-z0-9._-]*(/[^?#@\\p{Cntrl}]*)?|/\\P{Cntrl}*");
    private static final int MAX_CHARS = 900;

    private ArchiveUrl() {}

    /** Null if it is valid. The text is never quoted, since someone may have put keys in it. */
    public static @Nullable String objection(String url) {
        return url.length() <= MAX_CHARS && VALID.matcher(url).matches()
                ? null
                : "an archive is s3://bucket/prefix or a folder's absolute path. The nodes take the endpoint and the keys from"
                        + " AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
    }
}
