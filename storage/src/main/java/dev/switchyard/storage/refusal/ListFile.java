package dev.switchyard.storage.refusal;

import dev.switchyard.core.refusal.ListEnd;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/**
 * One file of a list, as its name describes it. It holds nothing but records.
 *
 * @param start how many bytes the list has had before it
 * @param countBefore how many refusals those were. The oldest file leaves out those that were billed before they were dropped.
 * @param settlementBytesBefore how many of those bytes were settlements
 */
record ListFile(RefusalList list, long start, long countBefore, long settlementBytesBefore) {
    static ListFile at(RefusalList list, ListEnd end) {
        return new ListFile(list, end.bytes(), end.count(), end.settlementBytes());
    }

    static boolean isName(RefusalList list, String name) {
        return name.matches(list.stem + "(-\\d{1,18}){3}");
    }

    /** Oldest first. */
    static List<ListFile> allIn(Path folder, RefusalList list) throws IOException {
        return Folders.list(folder, list.stem).stream()
                .map(path -> path.getFileName().toString())
                .filter(name -> isName(list, name))
                .map(name -> name.split("-", -1))
                .map(parts -> new ListFile(
                        list, Long.parseLong(parts[1]), Long.parseLong(parts[2]), Long.parseLong(parts[3])))
                .sorted(Comparator.comparingLong(ListFile::start))
                .toList();
    }

    /** How many of a file's first bytes are whole records that pass their checksums. */
    static long soundBytes(Path file) throws IOException {
        Decoder in = new Decoder(Bytes.of(Files.readAllBytes(file)));
        int sound = 0;
        try {
            for (; in.hasMore(); sound = in.position()) {
                Refusal.read(in);
            }
            return sound;
        } catch (MalformedException torn) {
            return sound;
        }
    }

    ListFile withCountBefore(long count) {
        return new ListFile(list, start, count, settlementBytesBefore);
    }

    Path in(Path folder) {
        return folder.resolve(list.stem + "-" + start + "-" + countBefore + "-" + settlementBytesBefore);
    }
}
