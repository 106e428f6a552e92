package com.rookline.lockcell;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Splits a stream of server-sent events into whole revisions. The events of an incomplete one are never passed on. */
final class EventParser implements Consumer<byte[]> {
  private static final String ID_PREFIX = "id: ";
  private static final String DATA_PREFIX = "data: ";

  private final BiConsumer<List<Event>, Long> receiver;
  private final ByteArrayOutputStream partialLine = new ByteArrayOutputStream();
  private List<Event> events = new ArrayList<>();
  private Long cursor;

  /** {@code receiver} gets the events of a revision, which may be none, and the cursor after them. */
  EventParser(BiConsumer<List<Event>, Long> receiver) {
    this.receiver = receiver;
  }

  /** Throws the error with which a replica ends the stream. */
  @Override
  public void accept(byte[] chunk) {
    int start = 0;
    for (int index = 0; index < chunk.length; index++) {
      if (chunk[index] == '\n') {
        partialLine.write(chunk, start, index - start);
        parseLine(partialLine.toString(StandardCharsets.UTF_8));
        partialLine.reset();
        start = index + 1;
      }
    }
    partialLine.write(chunk, start, chunk.length - start);
  }

  private void parseLine(String line) {
    if (line.startsWith(ID_PREFIX)) {
      cursor = Long.valueOf(line.substring(ID_PREFIX.length()));
    } else if (line.startsWith(DATA_PREFIX)) {
      String data = line.substring(DATA_PREFIX.length());
      Event event = Encoding.JSON.fromJson(data, Event.class);
      if (event.type().equals("error")) {
        throw Encoding.JSON.fromJson(data, ErrorBody.class).toException();
      }
      events.add(event);
    } else if (line.isEmpty() && cursor != null) {
      receiver.accept(events, cursor);
      events = new ArrayList<>();
      cursor = null;
    }
  }
}
