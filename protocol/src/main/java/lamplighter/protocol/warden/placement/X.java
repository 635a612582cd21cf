package lamplighter.protocol.warden.placement;
public final class X {
    static final String ALL = "," + System.getProperty("x", "") + ",";
    static boolean on(String s) { return ALL.contains("," + s + ","); }
    public static final boolean refund = on("refund"), quick = on("quick"), fast = on("fast"), nobare = on("nobare"), two = on("two"), open = on("open"), yield = on("yield"), a = on("a"), b = on("b"), c = on("c"), d = on("d");
}
