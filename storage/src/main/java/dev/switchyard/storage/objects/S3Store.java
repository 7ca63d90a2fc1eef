package dev.switchyard.storage.objects;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.control.cluster.ArchiveUrl;
import dev.switchyard.protocol.Bytes;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** An archive under a prefix of a bucket, through AWS's own client. */
final class S3Store implements ObjectStore {
    private static final Duration SILENCE_LIMIT = Duration.ofSeconds(20);
    private static final Duration ATTEMPT_LIMIT = Duration.ofMinutes(2);
    /** More than the threads that call it. */
    private static final int MOST_CONNECTIONS = 1024;

    private static final int TAKEN = 412;
    private static final int PAST_THE_END = 416;
    private static final Set<Integer> BUSY = Set.of(408, 429, 500, 502, 503, 504);

    /** One of AWS's settings; null if it is not set. */
    interface Environment {
        @Nullable
        String get(String property, String variable);
    }

    private final S3Client client;
    private final String bucket;
    private final String prefix;

    /** Until then, a store that cannot be reached may well have the wrong address. */
    private volatile boolean hasAnswered;

    private S3Store(S3Client client, String bucket, String prefix) {
        this.client = client;
        this.bucket = bucket;
        this.prefix = prefix;
    }

    static ObjectStore open(String url, Environment environment) {
        return open(url, environment, ATTEMPT_LIMIT);
    }

    static ObjectStore open(String url, Environment environment, Duration attemptLimit) {
        List<String> names = Arrays.stream(url.substring(ArchiveUrl.S3.length()).split("/", -1))
                .filter(name -> !name.isEmpty())
                .toList();
        String region = Stream.of(
                        environment.get("aws.region", "AWS_REGION"),
                        environment.get("aws.region", "AWS_DEFAULT_REGION"))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse("us-east-1");
        Optional<URI> endpoint = Stream.of(
                        environment.get("aws.endpointUrlS3", "AWS_ENDPOINT_URL_S3"),
                        environment.get("aws.endpointUrl", "AWS_ENDPOINT_URL"))
                .filter(Objects::nonNull)
                .findFirst()
                .map(S3Store::endpoint);
        URI server = endpoint.orElseGet(() -> URI.create("https://s3." + Region.of(region) + ".amazonaws.com"));
        S3ClientBuilder builder = S3Client.builder()
                .region(Region.of(region))
                .credentialsProvider(keys(environment))
                // The JDK's client cannot abort a write that is stuck in TLS.
                .httpClientBuilder(Apache5HttpClient.builder()
                        .socketTimeout(SILENCE_LIMIT)
                        .maxConnections(MOST_CONNECTIONS)
                        .proxyConfiguration(proxyTo(server, environment)))
                .overrideConfiguration(config -> config.apiCallAttemptTimeout(attemptLimit)
                        .retryStrategy(retries -> retries.retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)))
                // Many other servers do not know the trailing checksums that it would send.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(
                        config -> config.chunkedEncodingEnabled(false).expectContinueEnabled(false));
        endpoint.ifPresent(own -> builder.endpointOverride(own).forcePathStyle(true));
        return new S3Store(
                builder.build(),
                names.get(0),
                names.stream().skip(1).map(name -> name + "/").collect(Collectors.joining()));
    }

    private static ProxyConfiguration proxyTo(URI server, Environment environment) {
        ProxyConfiguration.Builder proxy =
                ProxyConfiguration.builder().useSystemPropertyValues(false).useEnvironmentVariableValues(false);
        HttpProxy.of(server, environment)
                .ifPresent(found ->
                        proxy.endpoint(found.address()).username(found.user()).password(found.password()));
        return proxy.build();
    }

    private static URI endpoint(String text) {
        if (!text.matches("https?://[\\w.:\\[\\]/-]+")) {
            throw ArchiveException.lasting("AWS_ENDPOINT_URL must look like https://host:port");
        }
        return URI.create(text);
    }

    /** Outside EC2, asking for the instance's role would send a request to a stranger's address. So that is only done when told to. */
    private static AwsCredentialsProvider keys(Environment environment) {
        AwsCredentialsProviderChain.Builder sources = AwsCredentialsProviderChain.builder()
                .addCredentialsProvider(SystemPropertyCredentialsProvider.create())
                .addCredentialsProvider(EnvironmentVariableCredentialsProvider.create())
                .addCredentialsProvider(ProfileCredentialsProvider.create())
                .addCredentialsProvider(ContainerCredentialsProvider.create());
        if ("false".equalsIgnoreCase(environment.get("aws.disableEc2Metadata", "AWS_EC2_METADATA_DISABLED"))) {
            sources.addCredentialsProvider(InstanceProfileCredentialsProvider.create());
        }
        AwsCredentialsProvider chain = sources.build();
        return () -> {
            try {
                return chain.resolveCredentials();
            } catch (SdkException e) {
                throw ArchiveException.unreachable(
                        "there are no keys for S3; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
                                + " for every node, or AWS_EC2_METADATA_DISABLED=false to use the instance's role");
            }
        };
    }

    /** A write that races with another can get 409, which is a failure like any other: the next try learns who won. */
    @Override
    public boolean create(String key, List<Bytes> parts) {
        RequestBody body = RequestBody.fromContentProvider(
                () -> new SequenceInputStream(Collections.enumeration(parts.stream()
                        .map(part -> new ByteArrayInputStream(part.array(), part.offset(), part.length()))
                        .toList())),
                parts.stream().mapToLong(Bytes::length).sum(),
                "application/octet-stream");
        try {
            client.putObject(
                    request -> request.bucket(bucket)
                            .key(prefix + key)
                            .ifNoneMatch("*")
                            // MinIO ends the connection of a refused write without saying so.
                            .overrideConfiguration(config -> config.putHeader("Connection", "close"))
                            .checksumCRC32C(checksum(parts)),
                    body);
            return true;
        } catch (SdkException | UncheckedIOException e) {
            // A server that refuses early hangs up while the body is still being sent, and its answer is lost.
            if (e instanceof S3Exception answer ? answer.statusCode() == TAKEN : read(key, 0, 1) != null) {
                return false;
            }
            throw failed("write", key, e);
        }
    }

    /** The log is trimmed on the store's word, so that must cover the bytes that were meant. */
    private static String checksum(List<Bytes> parts) {
        CRC32C crc = new CRC32C();
        parts.forEach(part -> crc.update(part.array(), part.offset(), part.length()));
        return Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(Integer.BYTES)
                        .putInt((int) crc.getValue())
                        .array());
    }

    @Override
    public @Nullable Bytes read(String key, long offset, int length) {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        try {
            return Bytes.of(client.getObject(
                    request -> request.bucket(bucket).key(prefix + key).range(range), (response, in) -> {
                        hasAnswered = true;
                        byte[] bytes = new byte[(int) Math.min(length, response.contentLength())];
                        try {
                            new DataInputStream(in).readFully(bytes);
                        } catch (IOException e) {
                            throw RetryableException.create("the reply broke off", e);
                        }
                        return bytes;
                    }));
        } catch (SdkException | UncheckedIOException e) {
            if (e instanceof S3Exception answer && answer.statusCode() == PAST_THE_END) {
                return Bytes.EMPTY;
            }
            if (e instanceof S3Exception answer
                    && "NoSuchKey".equals(answer.awsErrorDetails().errorCode())) {
                return null;
            }
            throw failed("read", key, e);
        }
    }

    @Override
    public List<String> list(String folder) {
        try {
            return client
                    .listObjectsV2Paginator(request ->
                            request.bucket(bucket).prefix(prefix + folder).delimiter("/"))
                    .stream()
                    .flatMap(page -> Stream.concat(
                            page.contents().stream().map(S3Object::key),
                            page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                    .map(key -> key.substring(prefix.length() + folder.length()).replace("/", ""))
                    .toList();
        } catch (SdkException | UncheckedIOException e) {
            throw failed("list", folder, e);
        }
    }

    @Override
    public void delete(String key) {
        try {
            client.deleteObject(request -> request.bucket(bucket).key(prefix + key));
        } catch (SdkException | UncheckedIOException e) {
            throw failed("delete", key, e);
        }
    }

    @Override
    public String locate(String key) {
        return ArchiveUrl.S3 + bucket + "/" + prefix + key;
    }

    /** A server's own words are left out, since they can quote the request's credentials. */
    private ArchiveException failed(String verb, String key, RuntimeException cause) {
        String why = cause instanceof S3Exception answer
                ? "HTTP " + answer.statusCode() + " "
                        + Objects.toString(answer.awsErrorDetails().errorCode(), "")
                : String.valueOf(cause.getMessage());
        String message = "cannot " + verb + " " + locate(key) + ": " + why;
        boolean passes = cause instanceof S3Exception answer ? BUSY.contains(answer.statusCode()) : hasAnswered;
        return passes ? ArchiveException.passing(message) : ArchiveException.unreachable(message);
    }

    @Override
    public void close() {
        client.close();
    }
}
