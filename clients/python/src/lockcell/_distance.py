"""A coarse rank of members by zone labels and round trips, so that similar ones share the load."""

IN_ZONE = 0
# Each higher distance doubles the round trip.
NEAR = 1

# It exceeds the round trip between the zones of one region, and the jitter of a busy machine.
_MIN_DIFFERENCE_SECONDS = 0.01


def estimate_distance(own_zone: str, member_zone: str, round_trip: float, least_round_trip: float) -> int:
    """Return the distance to a member. An empty zone and a round trip of 0 seconds are unknown."""
    distance, limit = NEAR, least_round_trip
    while (limit := max(2 * limit, limit + _MIN_DIFFERENCE_SECONDS)) <= round_trip:
        distance += 1
    return IN_ZONE if distance == NEAR and own_zone and own_zone == member_zone else distance
