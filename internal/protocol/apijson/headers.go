package apijson

// HeaderPrimary is "true" in the responses of the primary. A client should move to another replica, so that a failure
// of the primary does not also close its connection.
const HeaderPrimary = "Lockcell-Primary"
