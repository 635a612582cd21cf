package lamplighter.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Quota;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a container finds in its folders: the image's files, its own owners, and its quota. */
class FoldersTest extends WithMachine {
    private static final String LIST = "find . -printf '%p %M %U:%G %n %l\\n' | sort";

    @Test
    void ownersAreTheContainersOwnWhateverItsIdsOnTheMachine() throws IOException {
        TestVolume volume = machine.open("shop").mount();
        String before = volume.run("""
                mkdir db shared; chown 70:71 db; chmod 700 db; chown :33 shared; chmod 2777 shared
                setpriv --reuid=70 --regid=71 --clear-groups sh -c 'echo secret >db/a; mkdir shared/b'
                """ + LIST);
        assertThat(before).contains("./db/a -rw-r--r-- 70:71", "./shared/b drwxr-sr-x 70:33");
        volume.close();

        volume = machine.open("shop");
        volume.sandbox = machine.newSandbox();

        assertThat(volume.mount().run(LIST)).isEqualTo(before);
        assertThat(volume.run("setpriv --reuid=70 --clear-groups cat db/a")).isEqualTo("secret");
        assertThat(volume.run("unshare --mount sh -c 'mount --rbind . /mnt; stat -c %u:%g /mnt/db/a'"))
                .as("where a runtime has bound it")
                .isEqualTo("70:71");
        assertThat(volume.run("! setpriv --reuid=72 --clear-groups cat db/a")).contains("Permission denied");
    }

    @Test
    void eachFolderBeginsWithWhatTheImageHasThereAndOnlyOnce() throws IOException, InterruptedException {
        Path image = image("""
                mkdir -p data/db/empty; echo seed >data/db/a; head -c 3000000 /dev/urandom >data/big
                ln data/big data/same; ln -s /etc/passwd data/link; mkfifo data/pipe; echo x >data/café
                chown -R %d:%d data/db; chmod 700 data/db; chmod 4755 data/big; touch -d 2001-01-01 data/big data
                """.formatted(machine.sandbox.ids.first() + 70, machine.sandbox.ids.first() + 71));
        TestVolume volume = machine.open("shop");
        volume.user = new Owner(5, 6);
        var inner = new ToKeeper.Folder("/data/db", image + "/data/db");
        volume.folders = List.of(inner, new ToKeeper.Folder("/var/new", null));
        assertThat(volume.mount().run("cat db/a; rm db/a; stat -c %u:%g ../var/new"))
                .isEqualTo("seed\n5:6");
        volume.close();

        volume = machine.open("shop");
        volume.folders = List.of(new ToKeeper.Folder("/data", image + "/data"), inner);

        assertThat(volume.mount().run(LIST)).isEqualTo("""
                . drwxr-xr-x 0:0 3\s
                ./big -rwsr-xr-x 0:0 2\s
                ./café -rw-r--r-- 0:0 1\s
                ./db drwx------ 70:71 3\s
                ./db/empty drwxr-xr-x 70:71 2\s
                ./link lrwxrwxrwx 0:0 1 /etc/passwd
                ./pipe prw-r--r-- 0:0 1\s
                ./same -rwsr-xr-x 0:0 2""");
        assertThat(volume.run("cmp same " + image + "/data/big; date -r big +%F; date -r . +%F; ls ../var"))
                .isEqualTo("2001-01-01\n2001-01-01\nnew");
    }

    @Test
    void namesAndLinksThatAreNotUtf8AreCopiedAsTheyAre() throws IOException, InterruptedException {
        Path image = image("""
                name=$(printf 'men\\374 +%%41'); mkdir "$name"; echo soup >"$name/$name"
                ln -s "./$name/../$name" relative; ln -s "/$name" absolute
                """);
        TestVolume volume = machine.open("shop");
        volume.folders = List.of(new ToKeeper.Folder("/data", image.toString()));

        assertThat(volume.mount().run("cat relative/*; diff -r --no-dereference . " + image))
                .isEqualTo("soup");
    }

    @Test
    void aCopyThatWasCutShortIsFinishedAndLeavesNoHalfFile() throws IOException, InterruptedException {
        Path image = image("mkdir d; for name in a d/b d/c e; do head -c 1000000 /dev/urandom >$name; done");
        TestVolume volume = machine.open("shop");
        volume.folders = List.of(new ToKeeper.Folder("/data", image.toString()));
        volume.quota = new Quota(2_500_000, 100);
        volume.askToMount();
        assertThat(volume.next(FromKeeper.NotMounted.class).reason()).contains("does not fit its quota");
        volume.close();

        TestVolume again = machine.open("shop");
        again.folders = volume.folders;

        again.mount().run("diff -r . " + image);
    }

    @Test
    void anImageThatDidNotFitLeavesNothingToTheNext() throws IOException, InterruptedException {
        Path image = image("""
                mkdir -p large/conf mended/conf; echo broken >large/conf/app; echo mended >mended/conf/app
                for name in large/x large/y large/z mended/db; do head -c 1000000 /dev/urandom >$name; done
                """);
        TestVolume volume = machine.open("shop");
        volume.quota = new Quota(2_500_000, 100);
        volume.folders = List.of(new ToKeeper.Folder("/data", image + "/large"));
        volume.askToMount();
        volume.next(FromKeeper.NotMounted.class);

        volume.folders = List.of(new ToKeeper.Folder("/data", image + "/mended"));

        assertThat(volume.mount().run("diff -r . " + image + "/mended; ls -A .."))
                .isEqualTo("data");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/data/link", "/data/link/etc", "/data/file", "/data/../x", "data", "/", "/data//x"})
    void aFolderThatWouldLeadElsewhereIsRefused(String path) {
        TestVolume volume = machine.open("shop").mount();
        volume.run("ln -s / link; touch file");
        List<ToKeeper.Folder> sound = volume.unmount().folders;

        volume.folders = List.of(new ToKeeper.Folder(path, null));
        volume.askToMount();

        volume.next(FromKeeper.NotMounted.class);
        volume.folders = sound;
        assertThat(volume.mount().run("ls")).isEqualTo("file\nlink");
    }

    @Test
    void pastItsQuotaAnAppGetsEnospcAndLosesNothing() {
        TestVolume volume = machine.open("shop");
        volume.quota = new Quota(4 << 20, 20);
        String sum = volume.mount()
                .run("head -c 1M /dev/urandom >kept; fallocate -l 1M room; truncate -s 1T sparse; sha1sum kept");

        assertThat(volume.run("! dd if=/dev/zero of=fill bs=4k")).contains("No space left on device");
        assertThat(volume.run("! fallocate -l 1M more")).contains("No space left on device");
        assertThat(volume.run("! touch $(seq 20)")).contains("No space left on device");
        assertThat(volume.run("stat -f -c '%a %d' .; wc -c <fill")).isEqualTo("0 0\n" + (2 << 20));

        volume.run("""
                dd if=kept of=room conv=notrunc; dd if=kept of=fill conv=notrunc
                python3 -c "import mmap, os; m = mmap.mmap(os.open('sparse', os.O_RDWR), 4096); m[:6] = b'mapped'; m.flush()"
                """);
        volume.close();
        TestVolume again = machine.open("shop");
        again.quota = new Quota(3 << 20, 20);
        assertThat(again.mount().run("cmp kept room; head -c 6 sparse; echo; sha1sum kept"))
                .isEqualTo("mapped\n" + sum);
        again.run("! echo x >>kept; rm fill; echo x >>kept");
    }

    /** The kernel may deliver the next call before it says that the deleted file is no longer in use. */
    @Test
    void spaceThatWasJustFreedCanBeUsedAtOnce() {
        TestVolume volume = machine.open("shop");
        volume.quota = new Quota(4096, 100);

        volume.mount().run("""
                python3 -c "
                import os
                kept = os.open('kept', os.O_CREAT | os.O_RDWR)
                for _ in range(2000):
                    gone = os.open('gone', os.O_CREAT | os.O_RDWR)
                    os.write(gone, bytes(4096))
                    os.close(gone)
                    os.unlink('gone')
                    os.pwrite(kept, bytes(4096), 0)
                    os.ftruncate(kept, 0)"
                """);
    }

    @Test
    void whatIsReadAfterAWriteThatDidNotFitIsWhatIsSaved() {
        TestVolume volume = machine.open("shop");
        volume.quota = new Quota(4096, 20);

        String seen = volume.mount().run("""
                printf old >a; head -c 4093 /dev/zero >fill; cat a >/dev/null
                ! printf newer | dd of=a conv=notrunc 2>/dev/null
                cat a
                """);

        volume.close();
        assertThat(machine.open("shop").mount().run("cat a")).isEqualTo(seen).isEqualTo("new");
    }

    @Test
    void aQuotaBeyondWhatAnIndexCanHoldIsRefused() {
        TestVolume volume = machine.open("shop");
        volume.quota = new Quota(Long.MAX_VALUE, 100);

        volume.askToMount();

        assertThat(volume.next(FromKeeper.NotMounted.class).reason()).contains("256 GiB");
    }

    @Test
    void programsLocksSocketsAndHolesWork() {
        assertThat(machine.open("shop").mount().run("""
                cp /bin/echo .; ./echo ran
                flock lock sh -c '! flock -n lock true'
                mkfifo pipe; echo piped >pipe & cat pipe
                ! mknod device c 0 0 2>/dev/null
                python3 -c "
                import os, socket
                server = socket.socket(socket.AF_UNIX); server.bind('socket'); server.listen()
                socket.socket(socket.AF_UNIX).connect('socket')
                file = os.open('sparse', os.O_CREAT | os.O_RDWR); os.pwrite(file, b'x' * 1000, 1 << 40); os.ftruncate(file, 1 << 41)
                print(os.lseek(file, 0, os.SEEK_HOLE) >> 41, os.pread(file, 4096, (1 << 40) - 1).count(b'x'), os.fstat(file).st_blocks)
                os.mkdir('many'); [os.mknod(f'many/{n}') for n in range(5000)]
                print(sum(os.unlink(entry) is None for entry in os.scandir('many')), os.listdir('many'))"
                """)).isEqualTo("ran\npiped\n1 1000 2\n5000 []");
    }

    /** The copier is started first, since any close of the file, as at an exec, has its pages written back. */
    @Test
    void aCopyOfASparseFileHasWhatWasStoredThroughAMapping() {
        assertThat(machine.open("shop").mount().run("""
                python3 -c "
                import mmap, os, subprocess
                for copy in 'cp db copy; cat copy', 'tar -Sc db | tar -xO':
                    copier = subprocess.Popen(f'read go; ({copy}) | grep -ac record', shell=True, stdin=subprocess.PIPE)
                    file = os.open('db', os.O_CREAT | os.O_TRUNC | os.O_RDWR); os.ftruncate(file, 1 << 20)
                    with mmap.mmap(file, 0) as memory:
                        memory[500000:500006] = b'record'
                        copier.communicate()"
                """)).isEqualTo("1\n1");
    }

    /** Made by the machine's root, as an unpacked image is. */
    private Path image(String script) throws IOException, InterruptedException {
        Path image = machine.folder.resolve("image");
        var shell = new ProcessBuilder("sh", "-e")
                .inheritIO()
                .redirectInput(ProcessBuilder.Redirect.PIPE)
                .start();
        try (var input = shell.outputWriter(UTF_8)) {
            input.write("umask 22; mkdir " + image + "; cd " + image + "\n" + script + "\n");
        }
        assertThat(shell.waitFor()).isZero();
        return image;
    }
}
