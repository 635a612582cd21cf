package lamplighter.runner.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Cuts a program's output into lines of plain text, so that it can forge no line and steer no terminal. Longer lines than 4 KiB are split between characters. */
public final class Lines {
    private static final int MAX_LINE_BYTES = 4096;
    private static final int MOST_FURTHER_BYTES = 3;
    private static final Pattern COLOUR = Pattern.compile("\\e\\[[0-9;]*m");

    private final Consumer<String> taker;
    private byte[] line = new byte[0];
    private int length;

    /** The bytes that the last character of UTF-8 still lacks. */
    private int owed;

    private boolean wasSplit;

    public Lines(Consumer<String> taker) {
        this.taker = taker;
    }

    /** Takes bytes up to the end of one line, and returns the index of the next. */
    public int takeOne(byte[] bytes, int from, int to) {
        for (int i = from; i < to; i++) {
            int next = bytes[i] & 0xFF;
            if (next == '\n') {
                if (length > 0 || !wasSplit) {
                    give();
                }
                wasSplit = false;
                return i + 1;
            }
            if (length == line.length) {
                line = Arrays.copyOf(line, Math.clamp(2L * length, 128, MAX_LINE_BYTES + MOST_FURTHER_BYTES));
            }
            line[length++] = (byte) next;
            owed = next >= 0xF0 ? 3 : next >= 0xE0 ? 2 : next >= 0xC0 ? 1 : next >= 0x80 ? owed - 1 : 0;
            if (length >= MAX_LINE_BYTES + (owed > 0 ? MOST_FURTHER_BYTES : 0)) {
                give();
                wasSplit = true;
                return i + 1;
            }
        }
        return to;
    }

    public void takeAll(byte[] bytes, int from, int to) {
        for (int next = from; next < to; ) {
            next = takeOne(bytes, next, to);
        }
    }

    /** Gives the last line, if it has no end. */
    public void finish() {
        if (length > 0) {
            give();
        }
    }

    /** Forgets the line that has begun. */
    public void reset() {
        length = 0;
        owed = 0;
        wasSplit = false;
    }

    private void give() {
        String text = plain(new String(line, 0, length, UTF_8));
        reset();
        taker.accept(text);
    }

    /** Colours go. Other control characters become spaces, as do those that break a line or turn its direction. */
    public static String plain(String text) {
        char[] chars = (text.indexOf('\033') < 0 ? text : COLOUR.matcher(text).replaceAll("")).toCharArray();
        for (int i = 0; i < chars.length; i++) {
            char c = chars[i];
            if (Character.isISOControl(c) || (c >= 0x2028 && c <= 0x202E) || (c >= 0x2066 && c <= 0x2069)) {
                chars[i] = ' ';
            }
        }
        return new String(chars).stripTrailing();
    }
}
