package lamplighter.store.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** An open RocksDB with its native resources, sized for a quick restart and a bounded footprint. */
record Rocks(RocksDB db, Options options, Cache cache) implements AutoCloseable {
    /** A restart replays the log of the unflushed write buffers, so small ones keep it short. */
    private static final long WRITE_BUFFER_BYTES = 8L << 20;

    private static final int WRITE_BUFFERS = 4;

    /**
     * Blocks of files that a compaction has deleted stay until they are pushed out, so any cache fills in the end: by
     * 2 MB a minute at 600 boxes. A small one is soon full, and the kernel caches the files anyway.
     */
    private static final long CACHE_BYTES = 8L << 20;

    /**
     * From this size on, an object lies in a file that compactions leave alone, and that goes once all in it is dead.
     * Otherwise they would copy every volume again and again, and stall all writes until they had caught up.
     */
    static final int LARGE_BYTES = 64 << 10;

    static Rocks open(Path directory) throws IOException, RocksDBException {
        loadLibrary();
        var cache = new LRUCache(CACHE_BYTES, /* numShardBits= */ 2);
        var options = new Options()
                .setCreateIfMissing(true)
                .setWriteBufferSize(WRITE_BUFFER_BYTES)
                .setMaxWriteBufferNumber(WRITE_BUFFERS)
                .setMaxBackgroundJobs(4)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setEnableBlobFiles(true)
                .setMinBlobSize(LARGE_BYTES)
                .setKeepLogFileNum(2)
                .setTableFormatConfig(new BlockBasedTableConfig().setBlockCache(cache));
        try {
            return new Rocks(RocksDB.open(options, directory.toString()), options, cache);
        } catch (RocksDBException e) {
            options.close();
            cache.close();
            throw e;
        }
    }

    /** Left to itself, RocksDB unpacks its library into a temporary file that every SIGKILL would leave behind. */
    private static synchronized void loadLibrary() throws IOException {
        Path scratch = Files.createTempDirectory("lamplighter-store");
        try {
            NativeLibraryLoader.getInstance().loadLibrary(scratch.toString());
        } finally {
            try (var files = Files.newDirectoryStream(scratch)) {
                for (Path file : files) {
                    Files.delete(file);
                }
            }
            Files.delete(scratch);
        }
        RocksDB.loadLibrary();
    }

    @Override
    public void close() {
        db.close();
        options.close();
        cache.close();
    }
}
