package lamplighter.protocol.state.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Instant;
import java.util.Map;
import lamplighter.protocol.kernel.time.StoreTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DefinitionKeysTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "image=localhost:5000/shop/web:v1.2",
                "image=oci:/images/shop:v1",
                "image=rootfs:/srv/a b",
                "command=sh -c 'exit 0'",
                "env._A1=two\nlines",
                "secret.KEY=@x",
                "memory=1.5GiB",
                "cpu=0.5",
                "idle-timeout=90s",
                "stop-timeout=2m",
                "job-timeout=12h",
                "job-tries=100",
                "port=1",
                "port=65535",
                "always-on=off",
                "schedule=0 3 * * MON-FRI",
                "schedule=0 0 29 2 *",
                "ready-path=/up?deep=1",
                "pools=eu-1,eu-2",
                "require.disk.kind=ssd",
                "prefer=own",
                "keep-alive=on",
                "memory=",
                "require.gpu="
            })
    void accepts(String pair) {
        assertThatCode(() -> check(pair)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "imgae=x",
                "imgae=",
                "=x",
                "env=x",
                "Memory=1GiB",
                "image.tag=v1",
                "image=--help",
                "image=Shop",
                "image=rootfs:relative",
                "image=docker-daemon:x:y",
                "command= ",
                "command=''",
                "command=it's",
                "env.=x",
                "env.1A=x",
                "env.A-B=x",
                "env.PORT=80",
                "secret.LAMPLIGHTER_APP=x",
                "env.A=\0",
                "env.A=\ud800",
                "memory=256",
                "memory=1MiB",
                "memory=99999999999999999999TiB",
                "cpu=0",
                "cpu=NaN",
                "cpu=1e3",
                "cpu=-1",
                "idle-timeout=-1s",
                "idle-timeout=5",
                "stop-timeout=0s",
                "stop-timeout=121s",
                "job-timeout=0s",
                "job-tries=0",
                "port=0",
                "port=65536",
                "port=80/tcp",
                "port=80,443",
                "job-tries=101",
                "job-tries=03",
                "always-on=yes",
                "schedule=daily",
                "schedule=* * * * * *",
                "schedule=61 * * * *",
                "schedule=*/0 * * * *",
                "schedule=0 0 30 2 *",
                "ready-path=up",
                "ready-path=/a b",
                "ready-path=/a\r\nX: y",
                "pools=a,",
                "pools=a b",
                "require.=x",
                "prefer=a,b",
                "keep-alive=1"
            })
    void refusesByName(String pair) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> check(pair))
                .withMessageStartingWith("'" + pair.split("=", 2)[0] + "': ");
    }

    @Test
    void aRefusalShowsNoSecret() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> check("secret.KEY=hunter2\0"))
                .withMessageNotContaining("hunter2");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> check("secrte.KEY=hunter2\n"))
                .withMessageNotContaining("hunter2");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> check("secret.KEY=" + "hunter2".repeat(5000)))
                .withMessageContaining("'secret.KEY'")
                .withMessageNotContaining("hunter2");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "*/15 * * * * | 2027-01-08T13:15:00.400Z | 2027-01-08T13:30:00Z",
                "* * * * *    | 2027-01-08T23:59:59.999Z | 2027-01-09T00:00:00Z",
                "30 2 * * 0   | 2027-01-08T00:00:00Z     | 2027-01-10T02:30:00Z",
                "0 6 * * SUN-THU | 2027-01-08T00:00:00Z  | 2027-01-10T06:00:00Z",
                "0 6 * * sun-sat | 2027-01-08T00:00:00Z  | 2027-01-08T06:00:00Z",
                "0 6 * * SAT-SUN | 2027-01-09T07:00:00Z  | 2027-01-10T06:00:00Z",
                "*/60 */24 * * * | 2027-01-08T00:00:00Z  | 2027-01-09T00:00:00Z",
                "0 0 1 * MON  | 2027-01-08T00:00:00Z     | 2027-01-11T00:00:00Z"
            })
    void aScheduleIsInUtcAndGivesOnlyLaterTimes(String schedule, Instant now, Instant next) {
        assertThat(Schedule.parse(schedule).nextAfter(new StoreTime(now.toEpochMilli())))
                .contains(new StoreTime(next.toEpochMilli()));
    }

    private static void check(String pair) {
        DefinitionKeys.check(Map.of(pair.split("=", 2)[0], pair.split("=", 2)[1]));
    }
}
