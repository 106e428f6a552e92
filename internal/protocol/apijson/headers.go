package apijson

// HeaderPrimary is "true" in the responses of the primary. A client should move to another replica, so that a failure
// of the primary does not also close its connection.
const HeaderPrimary = "Lockcell-Primary"

// HeaderShedding is "true" on some or all connections of a member that is much slower than its peers. Their clients
// should move to another member.
const HeaderShedding = "Lockcell-Shedding"
