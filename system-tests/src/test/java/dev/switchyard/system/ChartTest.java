package dev.switchyard.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.system.http.Script;
import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Helm renders for an archive. The test in {@code system-tests/kubernetes} installs the chart. */
@Tag("long")
class ChartTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            env.AWS_REGION=eu-west-1 | - {name: "AWS_REGION", value: "eu-west-1"} ports:
            envSecret=s3-keys        | envFrom: - secretRef: {name: "s3-keys"} ports:
            serviceAccount=archiver  | spec: serviceAccountName: "archiver"
            archiveClaim=shared      | - {name: archive, mountPath: /archive} volumes: - name: archive persistentVolumeClaim: {claimName: "shared"}
            """)
    void eachValueReachesTheNodesPods(String value, String wanted) throws Exception {
        assertThat(render("image=x," + value)).contains(wanted);
        assertThat(render("image=x")).doesNotContain("AWS_", "envFrom", "serviceAccountName", "/archive");
    }

    private static String render(String values) throws IOException, InterruptedException {
        Process helm = new ProcessBuilder(
                        Script.program("helm").toString(),
                        "template",
                        "s",
                        "../packaging/helm/switchyard",
                        "--kube-version=1.34.0",
                        "--show-only=templates/statefulset.yaml",
                        "--set=" + values)
                .redirectErrorStream(true)
                .start();
        String text = new String(helm.getInputStream().readAllBytes(), UTF_8);
        assertThat(helm.waitFor()).as(text).isZero();
        return text.replaceAll("\\s+", " ");
    }
}
