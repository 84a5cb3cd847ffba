package io.meridel.services.admin;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Strings that this server keeps in its own log. The node does not interpret them. */
public final class LocalSettings {
  private final Journal journal;
  private final Map<String, String> valuesByKey = new TreeMap<>();

  public LocalSettings(Journal journal) {
    this.journal = journal;
  }

  public Map<String, String> getValues() {
    return Collections.unmodifiableMap(valuesByKey);
  }

  public void setValue(String key, String value) {
    if (!value.equals(valuesByKey.put(key, value))) {
      journal.append(new JournalRecord.LocalSettingChanged(key, value));
    }
  }

  void restore(JournalRecord.LocalSettingChanged changed) {
    valuesByKey.put(changed.key(), changed.value());
  }

  List<JournalRecord.Event> listEvents() {
    return valuesByKey.entrySet().stream()
        .<JournalRecord.Event>map(
            entry -> new JournalRecord.LocalSettingChanged(entry.getKey(), entry.getValue()))
        .toList();
  }
}
