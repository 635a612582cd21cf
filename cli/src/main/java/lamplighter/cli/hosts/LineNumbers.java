package lamplighter.cli.hosts;

/** Numbers a text's lines as sed and grep do, by line feeds. Only a text with none is counted by its carriage returns. */
final class LineNumbers {
    private final String text;
    private final char end;
    private int counted;
    private long line;

    LineNumbers(String text) {
        this(text, text.indexOf('\n') < 0 ? '\r' : '\n', 1);
    }

    private LineNumbers(String text, char end, long line) {
        this.text = text;
        this.end = end;
        this.line = line;
    }

    /** For a text that carries on from that character. */
    LineNumbers from(int offset, String next) {
        return new LineNumbers(next, end, at(offset));
    }

    /** Of the line that holds that character. Ask in the text's order. */
    long at(int offset) {
        for (; counted < offset; counted++) {
            line += text.charAt(counted) == end ? 1 : 0;
        }
        return line;
    }

    /** Where the line after that character's starts. */
    int startAfter(int offset) {
        int found = text.indexOf(end, offset);
        return found < 0 ? text.length() : found + 1;
    }
}
