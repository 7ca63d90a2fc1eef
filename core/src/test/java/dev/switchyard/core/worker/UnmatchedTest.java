package dev.switchyard.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.job.testing.JobTester;
import dev.switchyard.job.testing.TestEvent;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnmatchedTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'where':{'region':'eu'}                      | 'where':{'region':'us'}                      | us |
            'where':{'region':'eu'}                      | 'where':{'region':'us'}                      | ap | region is 'ap'
            'where':{'region':'eu'}                      | 'where':{'tier':'paid'}                      |    | region is absent and tier is absent
            'where':{'region':'eu'}                      | 'by':['region']                              | ap |
            'where':{'region':'eu'},'otherwise':'ignore' | 'where':{'region':'us'}                      | ap | region is 'ap'
            'where':{'region':'eu'},'otherwise':'ignore' | 'where':{'region':'us'},'otherwise':'ignore' | ap |
            """)
    void anEventThatNoDefinitionTakesIsReportedUnlessAllExpectThat(
            String first, String second, @Nullable String region, @Nullable String said) {
        Set<String> reported = new LinkedHashSet<>();
        String meters = "[{'name':'a','type':'egress',%s},{'name':'b','type':'egress',%s}]".formatted(first, second);

        JobTester.of(() -> new StockJob((type, example) -> reported.add(type + ": " + example.get())))
                .set("meters", meters.replace('\'', '"'))
                .run(TestEvent.of("acme", "egress", 100).withData("region", region));

        if (said == null) {
            assertThat(reported).isEmpty();
        } else {
            assertThat(reported)
                    .isNotEmpty()
                    .allSatisfy(words -> assertThat(words)
                            .startsWith("egress: ")
                            .contains("'acme'")
                            .endsWith(said));
        }
    }
}
