package lamplighter.operator.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.status.AppReport;
import org.junit.jupiter.api.Test;

class AbsentVolumeBucketTest extends WithVolumes {
    private static final String APP = "c.example";

    @Test
    void anAppIsShownWithTheReasonWhyItsVolumeIsNot() {
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket("s3://data")));
        cluster.add(APP, null);
        define(APP);
        replace(APP, "far");
        AppReport app = world.await(AppReport.ofApp(cluster.context, APP));
        assertThat(world.await(VolumeReport.of(cluster.context, app)).volume()).isPresent();

        world.failUnder("s3://data/");

        VolumeReport.OfApp shown = world.await(VolumeReport.of(cluster.context, app));
        assertThat(shown.volume()).isEmpty();
        assertThat(shown.error()).contains("500 InternalError");
    }
}
