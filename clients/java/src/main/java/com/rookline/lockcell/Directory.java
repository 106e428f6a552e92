package com.rookline.lockcell;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The configured and the learned endpoints, and the client's order of preference. Only the event loop uses it. */
final class Directory {
  private final List<Endpoint> configured;
  private final Map<String, Endpoint> learnedByName = new HashMap<>();
  private final boolean usesTls;
  private final boolean usesDiscovery;
  private final long seed = ThreadLocalRandom.current().nextLong();
  private final Comparator<Endpoint> preference;

  /** {@code zone} is that of the client, or empty. */
  Directory(List<String> addresses, boolean usesTls, boolean usesDiscovery, String zone) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("endpoints is empty");
    }
    configured = addresses.stream().map(address -> new Endpoint(address.strip(), usesTls, true)).toList();
    configured.forEach(endpoint -> endpoint.randomRank = computeRandomRank(endpoint.address));
    this.usesTls = usesTls;
    this.usesDiscovery = usesDiscovery;
    preference = Comparator.<Endpoint, Boolean>comparing(endpoint -> !endpoint.isListed)
        .thenComparing(endpoint -> !endpoint.isGatewayOnly)
        .thenComparing(endpoint -> endpoint.isShedding)
        .thenComparing(endpoint -> !zone.isEmpty() && !endpoint.zone.equals(zone))
        .thenComparing(endpoint -> endpoint.isPrimary)
        .thenComparingLong(endpoint -> endpoint.randomRank);
  }

  /** Returns the order in which the most preferred endpoint is the least. */
  Comparator<Endpoint> getPreference() {
    return preference;
  }

  List<Endpoint> listConfigured() {
    return configured;
  }

  List<Endpoint> listAll() {
    return Stream.concat(configured.stream(), learnedByName.values().stream()).toList();
  }

  /**
   * Returns the order of dials for a client that no member serves. It alternates between zones and roles, so that the
   * failure of one zone, or of all gateways, costs one dial.
   */
  Comparator<Endpoint> getRecoveryOrder() {
    Function<Endpoint, List<Object>> getGroup =
        endpoint -> List.of(endpoint.zone, endpoint.isGatewayOnly, endpoint.isStandbyMember);
    Map<List<Object>, Long> groupFailures =
        listAll().stream().collect(Collectors.toMap(getGroup, endpoint -> endpoint.failedAt, Math::max));
    return Comparator.<Endpoint, Long>comparing(endpoint -> groupFailures.get(getGroup.apply(endpoint)))
        .thenComparingLong(endpoint -> endpoint.failedAt).thenComparing(preference);
  }

  /** Takes the answer of a member of the client's cell. */
  void update(Endpoint answered, Identity identity) {
    answered.name = identity.name();
    if (!identity.ready() || identity.members().isEmpty()) {
      return;
    }
    configured.forEach(other -> other.isStandbyMember |= identity.standbyAddresses().contains(other.address));
    Set<String> learnedNames = new HashSet<>();
    for (Identity.Member member : identity.members()) {
      Endpoint endpoint = configured.stream()
          .filter(other -> other.address.equals(member.httpAddress()) || member.name().equals(other.name))
          .findFirst().orElseGet(() -> learnEndpoint(member));
      if (endpoint == null) {
        continue;
      }
      if (!endpoint.isConfigured) {
        learnedNames.add(member.name());
      }
      endpoint.name = member.name();
      endpoint.zone = Objects.requireNonNullElse(member.zone(), "");
      endpoint.isGatewayOnly = member.gatewayOnly();
      endpoint.randomRank = computeRandomRank(member.name());
    }
    retainLearned(learnedNames);
  }

  void retainLearned(Set<String> names) {
    learnedByName.forEach((name, endpoint) -> endpoint.isListed = names.contains(name));
    learnedByName.keySet().retainAll(names);
  }

  /** Returns null if the client may not follow the advertised address. Without TLS it follows only loopback. */
  private Endpoint learnEndpoint(Identity.Member member) {
    Endpoint known = learnedByName.get(member.name());
    if (!usesDiscovery || member.httpAddress() == null || known != null && known.address.equals(member.httpAddress())) {
      return known;
    }
    Endpoint learned;
    try {
      learned = new Endpoint(member.httpAddress(), usesTls, false);
    } catch (IllegalArgumentException invalidAddress) {
      return null;
    }
    if (!usesTls && !learned.hasLoopbackLiteral()) {
      return null;
    }
    if (known != null) {
      known.isListed = false;
    }
    learnedByName.put(member.name(), learned);
    return learned;
  }

  /** The rank spreads a fleet evenly, and moves only one member's share when that member comes or goes. */
  private long computeRandomRank(String name) {
    return new SplittableRandom(seed ^ name.hashCode()).nextLong();
  }
}
