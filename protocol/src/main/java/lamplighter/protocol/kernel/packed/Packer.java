package lamplighter.protocol.kernel.packed;

import java.util.Arrays;

/** Writes numbers and names in few bytes, for an {@link Unpacker}. The catalog's pages are stored in this form. */
public final class Packer {
    /** The digits of a name, three to two bytes. The first pads. Any other character is {@link #ESCAPE} and two digits. */
    static final String DIGITS = " abcdefghijklmnopqrstuvwxyz0123456789-.";

    static final int ESCAPE = 39;
    static final int BASE = 40;

    private static final byte[] DIGIT_OF = new byte[128];

    static {
        Arrays.fill(DIGIT_OF, (byte) ESCAPE);
        for (int digit = 1; digit < DIGITS.length(); digit++) {
            DIGIT_OF[DIGITS.charAt(digit)] = (byte) digit;
        }
    }

    private byte[] bytes = new byte[64];
    private int size;

    /** Seven bits to a byte, so small numbers take one. */
    public void number(long value) {
        long rest = value;
        while ((rest & ~0x7f) != 0) {
            fixed(rest | 0x80, 1);
            rest >>>= 7;
        }
        fixed(rest, 1);
    }

    /** That many of its low bytes, the highest first. */
    public void fixed(long value, int length) {
        makeRoom(length);
        for (int i = length - 1; i >= 0; i--) {
            bytes[size++] = (byte) (value >>> (8 * i));
        }
    }

    /** Any ASCII text. A hostname takes two thirds of its length. */
    public void name(String text) {
        int digits = text.length();
        for (int i = 0; i < text.length(); i++) {
            digits += DIGIT_OF[text.charAt(i)] == ESCAPE ? 2 : 0;
        }
        byte[] all = new byte[digits + 1];
        for (int i = 0, at = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            all[at++] = DIGIT_OF[c];
            if (DIGIT_OF[c] == ESCAPE) {
                all[at++] = (byte) (c / BASE);
                all[at++] = (byte) (c % BASE);
            }
        }
        number(digits / 3 * 2L + digits % 3);
        for (int at = 0; at + 1 < digits; at += 3) {
            fixed((all[at] * (long) BASE + all[at + 1]) * BASE + all[at + 2], 2);
        }
        if (digits % 3 == 1) {
            fixed(all[digits - 1], 1);
        }
    }

    public void bytes(byte[] more) {
        makeRoom(more.length);
        System.arraycopy(more, 0, bytes, size, more.length);
        size += more.length;
    }

    public int size() {
        return size;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    /** Removes that many bytes from its start, and returns them. */
    public byte[] take(int length) {
        byte[] taken = Arrays.copyOf(bytes, length);
        size -= length;
        System.arraycopy(bytes, length, bytes, 0, size);
        return taken;
    }

    private void makeRoom(int more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
        }
    }
}
