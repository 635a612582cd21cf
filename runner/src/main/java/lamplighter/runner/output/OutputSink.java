package lamplighter.runner.output;

import lamplighter.protocol.state.link.OutputLine;

/** Takes a run's lines. It must not block. */
interface OutputSink {
    void line(OutputLine.Kind stream, String text);

    void dropped(long lines);
}
