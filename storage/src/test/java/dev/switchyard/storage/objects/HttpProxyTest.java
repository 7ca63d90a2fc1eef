package dev.switchyard.storage.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpProxyTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
        https://s3.example.com      ; https.proxyHost=a https.proxyPort=3128 http.proxyHost=b ; http://a:3128
        https://s3.example.com      ; https.proxyHost=a HTTPS_PROXY=http://b:1                ; http://a:443
        https://s3.example.com      ; HTTPS_PROXY=http://a:3128/ HTTP_PROXY=http://b:1        ; http://a:3128
        https://s3.example.com      ; https_proxy=a:3128                                      ; http://a:3128
        https://s3.example.com      ; http.proxyHost=b                                        ; http://b:80
        http://s3.example.com       ; HTTPS_PROXY=a:1                                         ;
        http://localhost:9000       ; HTTP_PROXY=a:1                                          ;
        https://s3.example.com      ; https.proxyHost=a http.nonProxyHosts=x|*.example.com    ;
        https://s3.example.com      ; HTTPS_PROXY=a:1 NO_PROXY=x,.Example.com                 ;
        https://s3.example.com      ; HTTPS_PROXY=a:1 no_proxy=example.com                    ;
        https://s3.example.com      ; HTTPS_PROXY=a:1 NO_PROXY=*                              ;
        https://s3.example.com      ; HTTPS_PROXY=a:1 NO_PROXY=ample.com,,10.0.0.0/8          ; http://a:1
        https://s3.example.com:9000 ; HTTPS_PROXY=a:1 NO_PROXY=s3.example.com:9000            ;
        https://10.1.2.3:9000       ; HTTPS_PROXY=a:1 NO_PROXY=10.0.0.0/8                     ;
        https://11.1.2.3:9000       ; HTTPS_PROXY=a:1 NO_PROXY=10.0.0.0/8                     ; http://a:1
        """)
    void itIsChosenAsOtherProgramsChooseIt(String store, String settings, String proxy) {
        assertThat(of(store, settings).map(found -> found.address().toString())).isEqualTo(Optional.ofNullable(proxy));
    }

    @Test
    void aPasswordIsDecodedAndNeverQuoted() {
        assertThat(of("https://s3", "HTTPS_PROXY=http://me:p%40ss+@a:1"))
                .contains(new HttpProxy(URI.create("http://a:1"), "me", "p@ss+"));
        assertThatThrownBy(() -> of("https://s3", "HTTPS_PROXY=http://me:secret@a:port"))
                .hasMessage("HTTPS_PROXY must name a proxy, such as http://host:3128");
    }

    private static Optional<HttpProxy> of(String store, String settings) {
        Map<String, String> set = Arrays.stream(settings.split(" "))
                .map(each -> each.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        return HttpProxy.of(URI.create(store), (property, variable) -> set.get(variable));
    }
}
