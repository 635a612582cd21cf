package lamplighter.runner.image;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Objects;

/** What a tree takes of the disk. */
record Size(long bytes, long files) {
    static final Size NONE = new Size(0, 0);

    /** @param text has the bytes at the start of its first line, and the files at that of its second. What it lacks is 0. */
    static Size parse(String text) {
        List<Long> numbers = (text + "\n0\n0")
                .lines()
                .map(line -> Objects.requireNonNullElse(Longs.tryParse(line.split("\t", 2)[0].strip()), 0L))
                .toList();
        return new Size(numbers.get(0), numbers.get(1));
    }

    Size plus(Size other) {
        return new Size(bytes + other.bytes, files + other.files);
    }
}
