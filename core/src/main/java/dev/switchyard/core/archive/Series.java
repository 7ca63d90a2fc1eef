package dev.switchyard.core.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Objects that are numbered from 0 without gaps. Each has a header and sections, which can be read and checked one by one.
 *
 * <pre>
 * word      8 bytes: the length of the head, and the CRC-32C of the owner, the key and the head
 * head      a byte of format, each section's length and CRC-32C in a word, and the header
 * sections
 * </pre>
 */
public final class Series {
    private static final int FORMAT = 1;
    /** Most heads are shorter, and then take one request. */
    private static final int FIRST_READ_BYTES = 2048;

    private static final int MAX_HEAD_BYTES = 64 << 20;
    /** Folders nest so deep, with a thousand names each, so that the ends are found without listing millions. */
    private static final int DEPTH = 3;

    private final ObjectStore store;
    private final ArchiveOwner owner;
    private final String prefix;

    /** An object's header, and where its sections lie. */
    public final class Head {
        public final Bytes header;
        private final long number;
        private final long firstOffset;
        private final List<Long> words;

        private Head(long number, Bytes head) {
            this.number = number;
            Decoder in = new Decoder(head);
            if (in.getByte() != FORMAT) {
                throw ArchiveException.lasting("a later release wrote " + store.locate(key(number)));
            }
            words = in.getList(Decoder::getFixed);
            header = in.getRest();
            firstOffset = (long) Long.BYTES + head.length();
        }

        int sections() {
            return words.size();
        }

        /** With one request, or none if they are empty. */
        public List<Bytes> read(int from, int until) {
            int length = Math.toIntExact(bytes(from, until));
            Bytes all = length == 0 ? Bytes.EMPTY : readExactly(number, firstOffset + bytes(0, from), length);
            List<Bytes> sections = new ArrayList<>();
            int at = all.offset();
            for (long word : words.subList(from, until)) {
                Bytes section = new Bytes(all.array(), at, lengthOf(word));
                if (wordOf("", section) != word) {
                    throw changed(number);
                }
                sections.add(section);
                at = section.end();
            }
            return sections;
        }

        private long bytes(int from, int until) {
            return words.subList(from, until).stream()
                    .mapToLong(Series::lengthOf)
                    .sum();
        }
    }

    public Series(ObjectStore store, ArchiveOwner owner, String prefix) {
        this.store = store;
        this.owner = owner;
        this.prefix = prefix;
    }

    /** False if another writer, or an earlier try, has taken the number. */
    public boolean create(long number, Bytes header, List<Bytes> sections) {
        owner.require(store); // The place may have been emptied, or given to another cluster.
        if (followsGap(number)) { // Or emptied and begun again, so that the writer must start from what is there.
            throw ArchiveException.missing(store, key(number - 1));
        }
        Encoder head = new Encoder().putByte(FORMAT);
        head.putList(sections, section -> head.putFixed(wordOf("", section))).putRaw(header);
        Bytes word =
                new Encoder().putFixed(wordOf(saltOf(number), head.bytes())).bytes();
        boolean created = store.create(
                key(number),
                Stream.concat(Stream.of(word, head.bytes()), sections.stream()).toList());
        if (created && followsGap(number) && newest().orElse(-1) == number) {
            delete(number); // The place was begun again while it was on its way.
            throw ArchiveException.missing(store, key(number - 1));
        }
        return created;
    }

    private boolean followsGap(long number) {
        return number > 0 && store.read(key(number - 1), 0, 1) == null;
    }

    public Head head(long number) {
        Bytes first = store.read(key(number), 0, FIRST_READ_BYTES);
        if (first == null) {
            throw ArchiveException.missing(store, key(number));
        }
        long word = first.length() < Long.BYTES ? -1 : new Decoder(first).getFixed();
        int length = lengthOf(word);
        if (length <= 0 || length > MAX_HEAD_BYTES) {
            throw changed(number);
        }
        Bytes head = Long.BYTES + length <= first.length()
                ? new Bytes(first.array(), first.offset() + Long.BYTES, length)
                : readExactly(number, Long.BYTES, length);
        if (wordOf(saltOf(number), head) != word) {
            throw changed(number);
        }
        return new Head(number, head);
    }

    private Bytes readExactly(long number, long offset, int length) {
        Bytes found = store.read(key(number), offset, length);
        if (found == null) {
            throw ArchiveException.missing(store, key(number));
        }
        if (found.length() != length) {
            throw changed(number);
        }
        return found;
    }

    public OptionalLong newest() {
        return end(prefix, DEPTH, 0, Comparator.reverseOrder());
    }

    public OptionalLong oldest() {
        return end(prefix, DEPTH, 0, Comparator.naturalOrder());
    }

    private OptionalLong end(String folder, int depth, long above, Comparator<Long> order) {
        if (depth == 0) {
            return OptionalLong.of(above);
        }
        return store.list(folder).stream()
                .filter(name -> name.matches("\\d{3,9}"))
                .map(Long::valueOf)
                .sorted(order)
                .map(name ->
                        end(String.format(Locale.ROOT, "%s%03d/", folder, name), depth - 1, 1000 * above + name, order))
                .filter(OptionalLong::isPresent)
                .findFirst()
                .orElse(OptionalLong.empty());
    }

    public void delete(long number) {
        store.delete(key(number));
    }

    ArchiveException changed(long number) {
        return ArchiveException.changed(store, key(number));
    }

    private String key(long number) {
        return String.format(
                Locale.ROOT, "%s%03d/%03d/%03d", prefix, number / 1_000_000, number / 1000 % 1000, number % 1000);
    }

    /** So that a sound object from another place is seen for what it is. */
    private String saltOf(long number) {
        return owner.clusterId() + " " + owner.foundedS() + " " + key(number);
    }

    private static long wordOf(String salt, Bytes bytes) {
        CRC32C crc = new CRC32C();
        crc.update(salt.getBytes(UTF_8));
        crc.update(bytes.array(), bytes.offset(), bytes.length());
        return (long) bytes.length() << Integer.SIZE | crc.getValue();
    }

    private static int lengthOf(long word) {
        return (int) (word >>> Integer.SIZE);
    }
}
