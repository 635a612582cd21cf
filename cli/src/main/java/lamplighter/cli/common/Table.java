package lamplighter.cli.common;

import com.google.common.base.CharMatcher;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Rows of text in columns as wide as their widest cells. */
public final class Table {
    private static final int ROWS_AT_ONCE = 50_000;

    private final List<String[]> rows = new ArrayList<>();

    /** For any number of rows. They are laid out some thousands at a time, so the columns of a longer table may shift. */
    public <T> void print(PrintWriter out, List<T> items, BiConsumer<Table, T> addRow) {
        for (T item : items) {
            if (rows.size() == ROWS_AT_ONCE) {
                out.println(this);
                rows.clear();
            }
            addRow.accept(this, item);
        }
        out.println(this);
    }

    /** A null cell shows as a dash. Control characters show as a space, since a cell may hold a customer's text. */
    public Table row(@Nullable Object... cells) {
        rows.add(Arrays.stream(cells)
                .map(cell -> CharMatcher.javaIsoControl().collapseFrom(Objects.toString(cell, "-"), ' '))
                .toArray(String[]::new));
        return this;
    }

    @Override
    public String toString() {
        int[] widths = new int[rows.stream().mapToInt(row -> row.length).max().orElse(0)];
        for (String[] row : rows) {
            for (int i = 0; i < row.length - 1; i++) {
                widths[i] = Math.max(widths[i], row[i].length());
            }
        }
        var text = new StringBuilder();
        for (String[] row : rows) {
            text.append(text.isEmpty() ? "" : System.lineSeparator());
            for (int i = 0; i < row.length; i++) {
                text.append(row[i]).repeat(' ', i == row.length - 1 ? 0 : widths[i] - row[i].length() + 2);
            }
        }
        return text.toString();
    }
}
