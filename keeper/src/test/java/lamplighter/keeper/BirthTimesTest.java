package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A program that removes old files by their time of birth must find the true one. */
class BirthTimesTest extends WithMachine {
    private static final String TIMES = "stat --cached=never -c '%.9W %.9Z' file";

    @Test
    void aFileKeepsItsTimeOfBirthThroughChangesAndMoves() {
        TestVolume volume = machine.open("shop").mount();
        long before = System.currentTimeMillis() / 1000;
        String born = volume.run("touch file; stat -c %.9W file");
        assertThat(Double.parseDouble(born)).isBetween(before - 1.0, System.currentTimeMillis() / 1000.0 + 1.0);

        volume.run("echo more >>file; touch -d 2001-01-01 file");
        volume.close();

        assertThat(machine.open("shop").mount().run("stat -c %.9W file")).isEqualTo(born);
    }

    @Test
    void aClusterOfFormat4StoresNoneAndShowsTheLastChange() {
        machine.format = 4;
        TestVolume volume = machine.open("shop").mount();
        volume.run("touch file; echo more >>file");
        volume.close();

        String[] times = machine.open("shop").mount().run(TIMES).split(" ", -1);
        assertThat(times[0]).isEqualTo(times[1]);
    }

    @Test
    void theAnswerWithTheTimeOfBirthAgreesWithThePlainOne() {
        TestVolume volume = machine.open("shop").mount();
        volume.run(
                "echo text >file; ln file link; chmod 640 file; touch -a -d 2001-01-01 file; touch -m -d 2002-02-02 file");
        String facts = "%i %s %b %h %u %g %f %.9X %.9Y %.9Z";

        assertThat(volume.run("stat --cached=never -c '" + facts + " %W' file"))
                .startsWith(volume.run("stat --cached=never -c '" + facts + "' file") + " ");
    }
}
