package dev.switchyard.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.CommandCheck;
import dev.switchyard.core.worker.StockJob;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class BuildOptionsTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "\uFEFF"})
    void sixtyKilobytesOfMetersMakeAValidCommandAsAnyEditorSavesThem(String mark, @TempDir Path folder)
            throws IOException {
        String meters = IntStream.range(1000, 2400)
                .mapToObj(i -> "{\"name\":\"m%1$d\",\"type\":\"t%1$d\",\"by\":[\"a\"]}".formatted(i))
                .collect(Collectors.joining(",", "[", "]"));
        assertThat(meters.length()).isBetween(59_000, 61_000);
        Path file = Files.writeString(folder.resolve("meters.json"), mark + meters);

        BuildOptions options = CommandLine.populateCommand(new BuildOptions(), "--meters", file.toString());

        assertThat(CommandCheck.invalid(
                        new Command.Deploy("v2", null, options.settings()), Settings.of(List.of(60L), 900, 300, 2, 1)))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'value':'$.tokens'",
                "'value':'.tokens'",
                "'by':['model','$[0]']",
                "'value':'data.value'",
                "'by':['data.model']",
                "'value':'/usage/tokens'",
                "'value':'items[0].tokens'"
            })
    void aFieldThatIsWrittenAsAJsonPathIsRefusedInANewBuild(String field) {
        Map<String, String> meters = Map.of("meters", ("[{'name':'m','type':'t'," + field + "}]").replace('\'', '"'));
        Settings settings = Settings.of(List.of(60L), 900, 300, 2, 1);

        for (Command command :
                List.of(new Command.Deploy("v2", null, meters), new Command.Patch("v2", null, meters, null))) {
            assertThat(CommandCheck.invalid(command, settings)).asString().contains("definition 1", "usage.tokens");
        }
        assertThatCode(() -> new StockJob().configure(meters))
                .as("one that is deployed still starts")
                .doesNotThrowAnyException();
    }

    @Test
    void aFieldThatReallyHasSuchANameIsTakenWhenItsDefinitionSaysSo() {
        Map<String, String> meters =
                Map.of("meters", "[{'name':'m','type':'t','value':'data.tokens','verbatim':true}]".replace('\'', '"'));

        assertThat(CommandCheck.invalid(
                        new Command.Deploy("v2", null, meters), Settings.of(List.of(60L), 900, 300, 2, 1)))
                .isNull();
        assertThatCode(() -> new StockJob().configure(meters)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'name':'m','type':'t','value':'bytes '}                      | white space
            {'name':'m','type':'t\u00a0'}                                 | white space
            {'name':'m','type':'t','where':{'region':['eu',' us']}}       | white space
            {'name':'m','type':'t','by':['region,zone']}                  | one field
            {'name':'m','type':'t','where':{'status':'>=200'}}            | equality
            {'name':'m','type':'t'},{'name':'m','type':'u','aggregate':'max'} | two rows
            """)
    void aSlipThatWouldBillNothingOrTwoRowsIsRefusedInANewBuildOnly(String definitions, String cause) {
        Map<String, String> meters = Map.of("meters", "[" + definitions.replace('\'', '"') + "]");

        assertThat(CommandCheck.invalid(
                        new Command.Deploy("v2", null, meters), Settings.of(List.of(60L), 900, 300, 2, 1)))
                .asString()
                .contains(cause);
        assertThatCode(() -> new StockJob().configure(meters)).doesNotThrowAnyException();
    }
}
