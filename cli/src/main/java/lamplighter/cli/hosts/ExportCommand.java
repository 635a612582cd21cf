package lamplighter.cli.hosts;

import java.io.BufferedWriter;
import java.io.IOException;
import java.util.List;
import lamplighter.cli.common.OperatorCommand;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.status.Listing;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import picocli.CommandLine.Command;

/** No name can start with a character that makes a spreadsheet's cell a formula, so none needs escaping. */
@Command(
        name = "export",
        description = "Prints every hostname with its app's name and id, as the CSV that 'hosts import' reads.",
        footer = "%nExample:%n  lamplighter hosts export > hostnames.csv")
final class ExportCommand extends OperatorCommand {
    @Override
    protected int run() throws IOException {
        List<Assignment> rows = await(Listing::assignments);
        var csv = new CSVPrinter(
                new BufferedWriter(out()),
                CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get());
        csv.printRecord(Layout.HOSTNAME, Layout.APP, Layout.APP_ID);
        for (Assignment row : rows) {
            csv.printRecord(row.hostname(), row.app(), row.id());
        }
        csv.flush();
        return 0;
    }
}
