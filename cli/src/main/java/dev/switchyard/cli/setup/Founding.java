package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.CommandCheck;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.FirstJob;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.protocol.Settings;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/** A new cluster's charter, and the first operator token, of which the charter holds only a hash. */
public record Founding(Charter charter, String token) {
    public static final int REPLICAS = 3;
    private static final SecureRandom RANDOM = new SecureRandom();

    public static Founding of(
            int format,
            List<Member> founders,
            Settings settings,
            Retention retention,
            boolean tls,
            boolean awaitsRestore,
            FirstJob firstJob) {
        Outcome invalid =
                CommandCheck.invalid(new Command.Deploy("v1", firstJob.jarSha256(), firstJob.settings()), settings);
        if (invalid != null) {
            throw Failure.wrongCall(invalid.message());
        }
        String token = newToken();
        Charter charter = new Charter(
                format,
                UUID.randomUUID().toString(),
                secret(),
                RANDOM.nextLong(),
                RANDOM.nextLong(),
                Tokens.hash(token),
                settings,
                retention,
                tls,
                founders,
                awaitsRestore,
                firstJob);
        return new Founding(charter, token);
    }

    public static String newToken() {
        return Tokens.PREFIX + secret();
    }

    private static String secret() {
        byte[] bytes = new byte[24];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
