package com.rookline.lockcell;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The body of /v1/discovery. {@code cellId} is null on a standby member and on a replica without a cell. */
record Identity(
    String name, String cellId, List<String> aliasIds, List<String> ancestorIds, boolean ready, List<Member> members,
    boolean standby, List<String> standbyAddresses, boolean promoted, boolean excludesPromotion) {

  /** A member of the cell. {@code httpAddress} and {@code zone} may be null. */
  record Member(String name, String httpAddress, boolean gatewayOnly, String zone) {}

  Identity {
    aliasIds = Objects.requireNonNullElse(aliasIds, List.of());
    ancestorIds = Objects.requireNonNullElse(ancestorIds, List.of());
    members = Objects.requireNonNullElse(members, List.of());
    standbyAddresses = Objects.requireNonNullElse(standbyAddresses, List.of());
  }

  /** Returns the cell ID and its aliases. */
  List<String> listIds() {
    return Stream.concat(Stream.of(cellId), aliasIds.stream()).toList();
  }

  /** Returns whether this cell is a promoted descendant of that of {@code other}. */
  boolean replaces(Identity other) {
    return promoted && ancestorIds.contains(other.cellId);
  }

  boolean mayBeVoter() {
    return members.isEmpty()
        || members.stream().anyMatch(member -> member.name().equals(name) && !member.gatewayOnly());
  }
}
