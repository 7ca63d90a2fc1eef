package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Tenants as options name them: {@code NAME}, or {@code @FILE} with one on each line. {@code @@} stands for a name's own {@code @}. */
final class TenantNames {
    private TenantNames() {}

    static List<String> of(List<String> arguments) {
        return arguments.stream().flatMap(TenantNames::of).distinct().toList();
    }

    private static Stream<String> of(String argument) {
        if (!argument.startsWith("@")) {
            return Stream.of(argument);
        }
        return argument.startsWith("@@") ? Stream.of(argument.substring(1)) : in(argument.substring(1)).stream();
    }

    private static List<String> in(String file) {
        try {
            List<String> names = Files.readString(Path.of(file))
                    .replaceFirst("^\uFEFF", "")
                    .lines()
                    .map(String::strip)
                    .filter(name -> !name.isEmpty())
                    .toList();
            if (names.isEmpty()) {
                throw Failure.wrongCall(file + " names no tenant");
            }
            return names;
        } catch (NoSuchFileException e) {
            throw Failure.wrongCall("there is no file " + file + ". For a tenant of that name, write @@" + file);
        } catch (CharacterCodingException e) {
            throw Failure.wrongCall(file + " is not in UTF-8");
        } catch (IOException e) {
            throw Failure.wrongCall(file + " cannot be read: " + e.getMessage());
        }
    }
}
